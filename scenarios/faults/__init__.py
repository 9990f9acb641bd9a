from scenarios.faults.base import Scenario
from scenarios.faults.domain_loss import DomainLoss
from scenarios.faults.gray_failure import GrayFailure
from scenarios.faults.link_flap import IsolationFlap, LinkCut, LinkFlap
from scenarios.faults.mass_loss import MassLoss
from scenarios.faults.outages import ControlPlaneOutage, PowerBlip, PowerBlipWithLosses
from scenarios.faults.placement_outage import PlacementOutage
from scenarios.faults.random_faults import RandomFaults
from scenarios.faults.repeated_loss import RepeatedLoss
from scenarios.faults.server_failure import ServerFailure
from scenarios.faults.sick_zone import SickZone
from scenarios.faults.soak import Soak

SCENARIOS: dict[str, type[Scenario]] = {
    "server-failure": ServerFailure,
    "link-flap": LinkFlap,
    "link-cut": LinkCut,
    "isolation-flap": IsolationFlap,
    "mass-loss": MassLoss,
    "domain-loss": DomainLoss,
    "repeated-loss": RepeatedLoss,
    "placement-outage": PlacementOutage,
    "sick-zone": SickZone,
    "control-plane-outage": ControlPlaneOutage,
    "power-blip": PowerBlip,
    "power-blip-with-losses": PowerBlipWithLosses,
    "gray-failure": GrayFailure,
    "random-faults": RandomFaults,
    "soak": Soak,
}
