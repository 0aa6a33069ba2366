# No repair from an output whose device has no room

**Found by** the tests of durability.

**How it showed.** Both holders died. A seeder with a small quota had the output, two devices had room, and the file stayed without a pin.

**Cause.** Only a device with a pin ran a repair, and the seeder only retried its own pin.

**Fix.** A seeder whose pin does not fit runs a repair for one pin on another device. That device places the others.

**Test.** `seeder_without_room_places_a_pin_from_its_output`.

**Cost.** Several such seeders act 10 s apart, and may place a surplus pin.
