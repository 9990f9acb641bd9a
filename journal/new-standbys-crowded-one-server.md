# New standbys crowded one server

Once `domain-loss` ran with the default settings, one of three runs provisioned a server to 184%, against a limit of 165% and a mean of 138%. The scenario used to turn standbys on only after its volumes were filled.

A standby starts seconds after its volume's first write. Placement spread standbys by their stored bytes, which are then close to nothing, so the difference of a single member between two servers outweighed any number of them.
They went to the least provisioned server of a domain, and grew there. In the region model, one of nine servers got 57 copies against a mean of 34.

They are now spread by their volumes' sizes, which is also what their promotions provision. Physical room still decides whether one fits. Existing standbys are not moved.

`StreamingStandbyTest.StandbysOfVolumesThatHaveJustBegunToFillSpreadByTheirSizes` failed without the fix.
