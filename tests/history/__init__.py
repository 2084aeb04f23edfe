"""Records what clients send and receive under faults, and checks it against the guarantees.

The package uses only SQL and shares no code with the system under test. See README.md.
"""
