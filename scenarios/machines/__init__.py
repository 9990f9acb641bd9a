"""Load, metering and evaluation on separate machines (docs/reference/methods/machines.md)."""
