"""Compares pg_mpp with plain PostgreSQL on seeded random schemas and queries."""
