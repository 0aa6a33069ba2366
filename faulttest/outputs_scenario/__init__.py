"""The `outputs` scenario: seeding from outputs that their users alter, and the life cycle of staged plaintext."""
