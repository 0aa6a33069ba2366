# Senders and roles in long transfers

## Problem

[Zones](zones.md) and [rate classes](roles-by-outcome.md) were tuned on transfers of 30 s, each on its own case. In generated studios with bounds of 125 s
(`studio-60`, seeds 1 to 16), the last machine of each class had, as the mean and the worst: VPN 1.66 and 2.13, slow disks 1.35 and 2.02, Wi-Fi 1.34 and 1.61,
desks 1.24 and 1.77, standard 1.23 and 1.52. In one `studio-500`, a VPN machine had 11.8.
