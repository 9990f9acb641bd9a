# A query that was not UTF-8 emptied other tenants' listings

**Found by** a review of the code. `search=caf%E9` made the listings of all tenants lack the zone until the call expired.

**Cause.** The API copied the value into a protobuf string. The controller could not parse the request and closed the
connection that the zone's listings share, and the API sent that request first on each new one.

**Fix.** The API refuses a path or query that is not UTF-8. In addition, the controller and the placement service answer
a request that they cannot parse with an error if its id was read, so it fails alone, also from an API of an older release.

The first version refused such a target in the HTTP parser, whose property test rightly expects any bytes to survive encoding.

**Cost.** None.

**Tests.** `ApiServiceTest.RefusesATargetThatIsNotUtf8`, `ZoneTest.RequestThatCannotBeParsedFailsAlone`.
