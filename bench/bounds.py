"""Bandwidth bounds in seconds. A bound is 0 when no link on the path has a rate limit."""

from bench.network import TCP_GOODPUT_RATIO, Host, Site


def compute_transfer_s(size_bytes: int, mbit_s: float) -> float:
    """Returns the time that TCP needs for `size_bytes` on a link of `mbit_s`."""
    return size_bytes * 8 / (mbit_s * 1e6 * TCP_GOODPUT_RATIO) if mbit_s else 0


def compute_fetcher_bounds(sites: list[Site], sharer: Host, fetchers: list[Host], size_bytes: int) -> dict[Host, float]:
    """A fetcher's bound is set by the slowest link from the sharer, or by all bytes over all uplinks if that is more.

    Idle nodes add no uplink. An unlimited uplink makes the total unlimited.
    """
    uplinks = [host.link.up_mbit_s for host in [sharer, *fetchers]]
    uplink_per_fetcher = sum(uplinks) / len(fetchers) if all(uplinks) else 0
    bounds = {}
    for host in fetchers:
        rates = [uplink_per_fetcher, sharer.link.up_mbit_s, host.link.down_mbit_s]
        if host.site_index != sharer.site_index:
            rates += [sites[sharer.site_index].wan.up_mbit_s, sites[host.site_index].wan.down_mbit_s]
        bounds[host] = max(compute_transfer_s(size_bytes, rate) for rate in rates)
    return bounds
