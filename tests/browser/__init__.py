"""Tests of the web page in Chromium, against real daemons."""
