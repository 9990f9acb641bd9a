# Where the time goes when a zone loses servers

**The question for separate machines.** When a server or a whole domain of a full-size zone stops, how far is the write stall from what the hardware needs, in which phase is the rest spent, and
are the machines busy or waiting meanwhile? One machine cannot answer it: its 1,000 servers share 32 cores and one disk, and its volumes are 0.8% written. Zones share nothing that
takes part in a recovery, so one zone of the stand-in's three answers it.
