"""Where the machines of a cluster spend their time. Needs only the standard library."""
