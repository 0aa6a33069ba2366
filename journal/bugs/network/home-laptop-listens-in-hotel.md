# A laptop that had joined at home listened in hotels

## How it showed

A laptop at 192.168.1.2 joined through a gateway. When it got 192.168.1.77, as in any hotel or café with that range, it opened its port there and
published the address. Each new lease wrote an entry. That breaks O6 and I5.

## Cause

`join` recorded the network that leads to the inviting device as one of the group's. That is right in an office. For a laptop that joins through a gateway,
it is the most common private range. The addresses' test had a hotel in another range, and the gateways' test had laptops with `--listen`.

## Fix

If the token names a gateway, and the route to the inviting device starts at a private IPv4 address outside that device's network, `join` records only
this address. In an office, a declared network or a witness covers the next lease. At home, a new lease costs only the direct path to other devices of that home,
and one of those can be the witness.

| Option | Result |
|---|---|
| Record no network | A machine that knows none uses all that it is in, and two laptops of one home would exchange files through the gateway |
| Record the address only if the join was forwarded | The configuration is rendered before the join, and an enrolment can be deployed days earlier |
| Identify a network by its router's hardware address | Would also cover the cases below. Not built |

## Test

The scenario `gateways/home_laptop_stays_closed_in_a_hotel_with_the_range_of_its_home` fails without the fix.

## What remains

A hotel still counts as inside if it uses the range of the office, or gives out an address that the laptop has published. So does the range of a home
from which a laptop joined without a gateway, by dialing a public address.
