"""Load, metering and evaluation for a region on separate machines (docs/methods/machines.md)."""
