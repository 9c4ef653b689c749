# The independent check of 0.4.0

The check is in progress.
