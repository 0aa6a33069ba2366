"""`remove` accepts the stopped last holder of a retracted file if the admin's audit record has only the share.

Steps (default grace_period):
1. ana and ben pin a file, which the admin's device lists.
2. The admin's device stops and loses its entry database. ana retracts the file. The database is rebuilt.
3. ana's machine is lost, and ben's is off. The admin removes ben, who then runs again.
4. The admin recovers the file, which has 7 days left.

Promises: M7, S19, O8. Expected: `remove` exits 1, or the file is still recoverable.
--control keeps the database. --crash keeps it too, and kills the admin's daemon when the retraction has arrived.
"""

import os
import sys
import time

import lib
import steps


def run_scenario(world):
    admin = steps.add_device(world, "admin", quota="1 kB")
    ana, ben = (steps.add_device(world, name) for name in ("ana", "ben"))
    steps.add_device(world, "dan", quota="1 kB")
    file_id = ana.share()
    assert file_id in world.saved and world.converge()
    time.sleep(1)
    if "--crash" in sys.argv:
        assert not lib.err(ana.post("retract", file=file_id))
        time.sleep(0.1)
        admin.kill()
    else:
        admin.stop()
        if "--control" not in sys.argv:
            os.unlink(admin.data + "/entries.redb")
        assert ana.cli("retract", file_id)[0] == 0
    assert admin.start() and world.converge()
    world.say([record["action"] for record in steps.run_command(admin, "audit")["records"] if record["file_id"]])
    ana.destroy()
    ben.stop()
    world.say(admin.cli("remove", "ben", "--yes"))
    assert ben.start(ready=False)
    time.sleep(6)
    reply = admin.fetch(file_id, route="recover")
    world.expect(not lib.err(reply), "`recover` works within the grace period", reply.get("error"))


lib.run(run_scenario, sys.argv[1])
