"""An independent check of the promises. It shares no code with the lab."""
