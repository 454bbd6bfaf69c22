"""Runs the same fio jobs against fedpool, other block stores and the hardware limits."""
