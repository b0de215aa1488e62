"""Publishes a node's state through the O-RAN O-Cloud notification API, version 2."""
