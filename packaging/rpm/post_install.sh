#!/bin/sh
# Starts and restarts no node: an upgrade may need a stop of all nodes. See docs/operations/upgrade.md.
# The file triggers of systemd load the units and the kernel settings.
systemd-sysusers tfb.conf
systemd-tmpfiles --create tfb.conf
