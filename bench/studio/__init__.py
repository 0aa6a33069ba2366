"""Crowds on a studio's network. One description drives the simulator, real daemons and the bound."""
