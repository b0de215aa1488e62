"""Runs a network of real daemons and ptp4l clients in namespaces, and checks its record."""
