"""Records what NBD clients send and receive while real processes fail, and checks the record."""
