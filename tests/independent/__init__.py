"""A black-box checker, written from the documentation alone. See README.md."""
