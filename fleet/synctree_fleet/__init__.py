"""Plans, commissions and monitors a network of synctreed nodes; see docs/fleet.md."""
