"""Runs the same jobs against builds of fedpool, other block stores and the roofline."""
