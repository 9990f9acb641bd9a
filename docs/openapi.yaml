openapi: 3.1.0
info:
  title: Bulkhead regional API
  version: "1"
  description: >
    Manages volumes and zones over HTTPS and JSON. docs/reference/api.md explains authentication, retries and
    limits. A request body with an unknown field is refused.
servers:
  - url: https://{address}
    variables:
      address:
        description: The host and port of an API instance, from the client configuration
        default: api.example.com
security:
  - token: []
paths:
  /healthz:
    get:
      operationId: check_health
      summary: Whether this instance is serving
      security: []
      responses:
        "200": &empty
          description: Done
          content: {application/json: {schema: {type: object, additionalProperties: false}}}
  /v1/zones:
    parameters: [&timeout {$ref: "#/components/parameters/Timeout"}]
    get:
      operationId: list_zones
      summary: List the zones. Calls no zone.
      responses:
        "200":
          description: The zones
          content: {application/json: {schema: {$ref: "#/components/schemas/ZoneList"}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/volumes:
    parameters: [*timeout]
    get:
      operationId: list_volumes
      summary: List volumes, by zone
      description: >
        A tenant sees its own volumes and an operator sees all. A zone that does not answer is
        skipped and named. Continue until `next_page_token` is null; a page may be short or empty.
      parameters:
        - {name: zone, in: query, schema: {type: string}}
        - &page_size {name: page_size, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - &page_token {name: page_token, in: query, schema: {type: string}}
        - &tenant {$ref: "#/components/parameters/Tenant"}
        - {name: host, in: query, description: Only volumes attached to this host, schema: {type: string}}
        - {name: server, in: query, description: Only volumes with a replica on this server, schema: {type: string}}
        - {name: search, in: query, description: "Part of the name, tenant or host", schema: {type: string}}
        - {name: unhealthy, in: query, description: Only degraded and unavailable volumes, schema: {const: true}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/VolumePage"}}}
        default: *error
  /v1/zones/{zone}/volumes:
    parameters: [*timeout, &zone {$ref: "#/components/parameters/Zone"}]
    post:
      operationId: create_volume
      summary: Create a volume
      parameters: [&idempotency_key {$ref: "#/components/parameters/IdempotencyKey"}, *tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, size_bytes]
              properties:
                name: {$ref: "#/components/schemas/Name"}
                size_bytes: {$ref: "#/components/schemas/Size"}
                source:
                  description: >-
                    Makes a clone of this snapshot, which must be in the same zone and no larger. The clone has the
                    segment size of its source. While further servers fetch the snapshot, the error is `pending`.
                  type: object
                  additionalProperties: false
                  required: [volume_id, snapshot]
                  properties:
                    volume_id: {$ref: "#/components/schemas/VolumeId"}
                    snapshot: {$ref: "#/components/schemas/Name"}
                standby: {$ref: "#/components/schemas/StandbyMode"}
                spread_group:
                  description: The tenant's volumes of one group share no server, unless a waiting writer has no other target
                  $ref: "#/components/schemas/Name"
                labels: &labels {$ref: "#/components/schemas/Labels"}
                is_protected: &is_protected {type: boolean, description: A delete is refused}
                restoring_from: &restoring_from
                  description: >-
                    The id of the backup that the caller restores into the volume. Until `complete-restore`, the
                    volume cannot have snapshots, and only an attach with the same value succeeds.
                  $ref: "#/components/schemas/Name"
                segment_size_bytes:
                  $ref: "#/components/schemas/SegmentSize"
                  description: If it is absent, the zone's default layout decides.
                encrypt: &encrypt
                  description: The volume is encrypted, or the call fails. Without it, the source and the zone's default decide.
                  type: boolean
                  default: false
                wrapped_key: {type: string, description: "With `restoring_from`: that of the encrypted backup"}
                limits: {$ref: "#/components/schemas/Limits"}
      responses:
        "201": &volume
          description: The volume
          content: {application/json: {schema: {$ref: "#/components/schemas/Volume"}}}
        default: *error
  /v1/volumes/{volume_id}:
    parameters: [*timeout, &volume_id {$ref: "#/components/parameters/VolumeId"}]
    get: &get_volume
      operationId: get_volume
      summary: Show a volume
      parameters: [*tenant]
      responses: {"200": *volume, default: *error}
    patch: &update_volume
      operationId: update_volume
      summary: Grow, rename or protect a volume, or replace its labels or I/O limits
      description: >
        A resize succeeds once both members have reserved the space. It replaces a pending one, and
        a resize to the present size cancels that. Limits apply at once, even if the resize fails.
      parameters: [*idempotency_key, &revision {$ref: "#/components/parameters/Revision"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              minProperties: 1
              properties:
                name: {$ref: "#/components/schemas/Name"}
                labels: *labels
                is_protected: *is_protected
                size_bytes: {$ref: "#/components/schemas/Size"}
                limits: {$ref: "#/components/schemas/Limits"}
      responses: {"200": *volume, default: *error}
    delete: &delete_volume
      operationId: delete_volume
      summary: Delete a detached volume
      parameters:
        - *idempotency_key
        - *revision
        - name: purge
          in: query
          description: Destroys the data now. By id, it also applies to a volume that is already deleted.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                properties:
                  restorable_until: &restorable_until
                    description: Of a deleted volume, unless its space is needed earlier. Otherwise null
                    type: [string, "null"]
                    format: date-time
        default: *error
  /v1/volumes/{volume_id}/undelete:
    parameters: [*timeout, *volume_id]
    post:
      operationId: undelete_volume
      summary: Restore a deleted volume
      parameters: [*idempotency_key, *revision]
      requestBody: &undelete_body
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                name: {$ref: "#/components/schemas/Name", description: Its new name}
      responses: {"200": *volume, default: *error}
  /v1/zones/{zone}/volumes/{name}/undelete:
    parameters: [*timeout, *zone, {$ref: "#/components/parameters/Name"}]
    post:
      operationId: undelete_volume_by_name
      summary: Restore the most recently deleted volume of this name
      parameters: [*idempotency_key, *revision]
      requestBody: *undelete_body
      responses: {"200": *volume, default: *error}
  /v1/zones/{zone}/deleted-volumes:
    parameters: [*timeout, *zone]
    get:
      operationId: list_deleted_volumes
      summary: List the volumes that can be restored, the most recently deleted first
      description: Without `name` and `tenant`, an operator gets those of all tenants.
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: tenant, in: query, schema: {type: string}}
        - {name: page_token, in: query, schema: {type: string}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [volumes, next_page_token]
                properties:
                  volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
                  next_page_token: {type: [string, "null"]}
        default: *error
  /v1/volumes/{volume_id}/attach:
    parameters: [*timeout, *volume_id]
    post: &attach_volume
      operationId: attach_volume
      summary: Attach a volume to a host
      description: Returns the existing attachment if it has the same `host` and the same `agent_id`.
      parameters: [*idempotency_key, *revision]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [host]
              properties:
                host: &host {type: string, minLength: 1, maxLength: 255}
                agent_id: &agent_id
                  description: The agent's durable random id, or a random id of a library's client
                  type: string
                  minLength: 1
                  maxLength: 64
                restoring_from: *restoring_from
                migrate:
                  description: Adds the host as the destination of a live migration. It needs `agent_id`.
                  type: boolean
                  default: false
                public_key: &public_key
                  description: The X25519 key of the agent or the library's client. An encrypted volume's data key is sealed to it.
                  type: string
                  pattern: "^[0-9a-fA-F]{64}$"
                seal: &seal {type: boolean, default: false, description: "Seals the whole reply to `public_key`, for any volume"}
                ciphertext: &ciphertext
                  description: >-
                    Opens an encrypted volume without its key, for a program that moves whole blocks of ciphertext.
                    Except for a snapshot, it needs `restoring_from`.
                  type: boolean
                  default: false
      responses:
        "200": &attachment
          description: The attachment, which the agent's control socket accepts as it is
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Attachment"}, {$ref: "#/components/schemas/SealedAttachment"}]}
        default: *error
  /v1/volumes/{volume_id}/detach:
    parameters: [*timeout, *volume_id]
    post: &detach_volume
      operationId: detach_volume
      summary: End an attachment
      description: >
        Succeeds once the attachment is fenced. Without `force`, `host` is required. If the request
        and the attachment both have an `agent_id`, the two must be equal; otherwise `host` must
        hold the attachment. A forced detach with neither field fences whichever host has it.
      parameters: [*idempotency_key, *revision]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                host: *host
                agent_id: *agent_id
                force: {type: boolean, default: false}
      responses: {"200": *volume, default: *error}
  /v1/volumes/{volume_id}/hand-back:
    parameters: [*timeout, *volume_id]
    post: &hand_back_volume
      operationId: hand_back_volume
      summary: Return a volume to the source of a failed live migration
      description: >-
        The body names the source. Succeeds once the destination is detached and fenced. Before the guest
        writes again, repeat the attach call and pass its reply to the source's agent.
      parameters: [*idempotency_key, *revision]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [host]
              properties:
                host: *host
                agent_id: *agent_id
      responses: {"200": *volume, default: *error}
  /v1/volumes/{volume_id}/complete-restore:
    parameters: [*timeout, *volume_id]
    post: &complete_restore
      <<: *hand_back_volume
      operationId: complete_restore
      summary: Release a restored volume to its users
      description: >-
        The body names the holder of the restore's attachment, which has verified the data. The call
        detaches the volume and clears `restoring_from`. It fails if that attachment has ended.
  /v1/volumes/{volume_id}/rewrap:
    parameters: [*timeout, *volume_id]
    post: &rewrap_volume
      operationId: rewrap_volume
      summary: Wrap an encrypted volume's data key with the current wrapping key
      parameters: [*idempotency_key, *revision]
      responses: {"200": *volume, default: *error}
  /v1/volumes/{volume_id}/explanation:
    parameters: [*timeout, *volume_id]
    get: &explain_volume
      operationId: explain_volume
      summary: Say why a volume is not writable, and what its recovery waits for
      responses:
        "200":
          description: The volume and its entry in the recovery queue
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: *error
  /v1/volumes/{volume_id}/priority:
    parameters: [*timeout, *volume_id]
    put: &prioritize_volume
      operationId: prioritize_volume
      summary: Recover a volume before all others (operators)
      description: The priority lasts until it is cleared. Clearing it by id also works after a delete.
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [is_prioritized]
              properties:
                is_prioritized: {type: boolean}
      responses:
        "200": &recovery_status
          description: The zone's recovery status
          content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryStatus"}}}
        default: *error
  /v1/volumes/{volume_id}/move:
    parameters: [*timeout, *volume_id]
    post: &move_volume
      operationId: move_volume
      summary: Start to replace the volume's replica on a server (operators)
      description: >
        Repeat the call every few seconds until the volume no longer names the server. It does nothing
        while the volume is degraded, or if it has no replica there. `entries` has the move's progress.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [from]
              properties:
                from: {type: string, description: The server's name}
      responses: {"200": *recovery_status, default: *error}
  /v1/volumes/{volume_id}/kept-copies:
    parameters: [*timeout, *volume_id]
    get: &list_kept_copies
      operationId: list_kept_copies
      summary: List the copies that servers keep of a volume (operators)
      description: By id, it also works for a volume that the zone has no record of.
      responses:
        "200":
          description: The copies
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [kept_copies]
                properties:
                  kept_copies: {$ref: "#/components/schemas/KeptCopies"}
        default: *error
  /v1/volumes/{volume_id}/promote:
    parameters: [*timeout, *volume_id]
    post: &promote_copy
      operationId: promote_copy
      summary: Continue an unavailable volume from a kept copy (operators)
      description: Loses every write after `last_sequence`, and ends the attachment.
      parameters: [*idempotency_key, *revision]
      requestBody: &copy_selector
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [server, last_sequence]
              properties:
                server: {type: string}
                last_sequence: {type: integer, description: "The kept copy's, as listed"}
                member_epoch: {type: integer, description: "As listed. A discard requires it, and a promotion does if two of the server's copies have that `last_sequence`"}
                is_set_aside: {type: boolean, description: "As listed. Send it and `member_epoch` if the copy hides others, so that a retry selects none of those"}
                segment: {type: integer, minimum: 0, default: 0}
      responses: {"200": *volume, default: *error}
  /v1/volumes/{volume_id}/discard-copy:
    parameters: [*timeout, *volume_id]
    post: &discard_copy
      operationId: discard_copy
      summary: Delete a former member's kept copy (operators)
      description: Fails while the volume is unavailable.
      requestBody: *copy_selector
      responses: {"200": *empty, default: *error}
  /v1/volumes/{volume_id}/resolve-conflicts:
    parameters: [*timeout, *volume_id]
    post: &resolve_conflicts
      operationId: resolve_conflicts
      summary: Keep one member's version of the blocks and snapshots in which the members differ (operators)
      description: Answers 503 while the members are still at work. A repetition is safe.
      parameters: [*revision]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [server, epoch]
              properties:
                server: {type: string, description: The member whose version stays}
                epoch: {type: integer, description: The segment's present epoch}
                segment: {type: integer, minimum: 0, default: 0}
      responses: {"200": *empty, default: *error}
  /v1/zones/{zone}/volumes/{name}:
    parameters: [*timeout, *zone, &name {$ref: "#/components/parameters/Name"}]
    get: {<<: *get_volume, operationId: get_volume_by_name}
    patch: {<<: *update_volume, operationId: update_volume_by_name}
    delete: {<<: *delete_volume, operationId: delete_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/attach:
    parameters: [*timeout, *zone, *name]
    post: {<<: *attach_volume, operationId: attach_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/detach:
    parameters: [*timeout, *zone, *name]
    post: {<<: *detach_volume, operationId: detach_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/hand-back:
    parameters: [*timeout, *zone, *name]
    post: {<<: *hand_back_volume, operationId: hand_back_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/complete-restore:
    parameters: [*timeout, *zone, *name]
    post: {<<: *complete_restore, operationId: complete_restore_by_name}
  /v1/zones/{zone}/volumes/{name}/rewrap:
    parameters: [*timeout, *zone, *name]
    post: {<<: *rewrap_volume, operationId: rewrap_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/explanation:
    parameters: [*timeout, *zone, *name]
    get: {<<: *explain_volume, operationId: explain_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/priority:
    parameters: [*timeout, *zone, *name]
    put: {<<: *prioritize_volume, operationId: prioritize_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/move:
    parameters: [*timeout, *zone, *name]
    post: {<<: *move_volume, operationId: move_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/kept-copies:
    parameters: [*timeout, *zone, *name]
    get: {<<: *list_kept_copies, operationId: list_kept_copies_by_name}
  /v1/zones/{zone}/volumes/{name}/promote:
    parameters: [*timeout, *zone, *name]
    post: {<<: *promote_copy, operationId: promote_copy_by_name}
  /v1/zones/{zone}/volumes/{name}/discard-copy:
    parameters: [*timeout, *zone, *name]
    post: {<<: *discard_copy, operationId: discard_copy_by_name}
  /v1/zones/{zone}/volumes/{name}/resolve-conflicts:
    parameters: [*timeout, *zone, *name]
    post: {<<: *resolve_conflicts, operationId: resolve_conflicts_by_name}
  /v1/zones/{zone}/events:
    parameters: [*timeout, *zone]
    get:
      operationId: list_zone_events
      summary: List a zone's failovers, copies and stalls, the latest first (operators)
      parameters: &event_parameters
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - *page_size
        - *page_token
      responses: &event_responses
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        default: *error
  /v1/volumes/{volume_id}/events:
    parameters: [*timeout, *volume_id]
    get: &list_volume_events
      operationId: list_volume_events
      summary: List a volume's failovers, copies and stalls, the latest first
      parameters: *event_parameters
      responses: *event_responses
  /v1/zones/{zone}/volumes/{name}/events:
    parameters: [*timeout, *zone, *name]
    get: {<<: *list_volume_events, operationId: list_volume_events_by_name}
  /v1/volumes/{volume_id}/snapshots:
    parameters: [*timeout, *volume_id]
    get: &list_snapshots
      operationId: list_snapshots
      summary: List a volume's snapshots
      responses:
        "200":
          description: The snapshots
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [snapshots]
                properties:
                  snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}
        default: *error
    post: &create_snapshot
      operationId: create_snapshot
      summary: Take a snapshot. Succeeds once both members hold it.
      parameters: [*idempotency_key, *revision]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {$ref: "#/components/schemas/Name"}
      responses:
        "201":
          description: The snapshot
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: *error
  /v1/volumes/{volume_id}/snapshots/{snapshot}:
    parameters: [*timeout, *volume_id, &snapshot {name: snapshot, in: path, required: true, schema: {type: string}}]
    delete: &delete_snapshot
      operationId: delete_snapshot
      summary: Delete a snapshot, or cancel its creation
      parameters: [*idempotency_key, *revision]
      responses: {"200": *empty, default: *error}
  /v1/volumes/{volume_id}/snapshots/{snapshot}/revert:
    parameters: [*timeout, *volume_id, *snapshot]
    post: &revert_volume
      operationId: revert_volume
      summary: Replace a detached volume's content by that of the snapshot
      parameters: [*idempotency_key, *revision]
      responses: {"200": *empty, default: *error}
  /v1/volumes/{volume_id}/snapshots/{snapshot}/attach:
    parameters: [*timeout, *volume_id, *snapshot]
    post: &attach_snapshot
      operationId: attach_snapshot
      summary: Get a read-only attachment, which any number of hosts may use until the snapshot is deleted
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: {public_key: *public_key, seal: *seal, ciphertext: *ciphertext}
      responses: {"200": *attachment, default: *error}
  /v1/zones/{zone}/volumes/{name}/snapshots:
    parameters: [*timeout, *zone, *name]
    get: {<<: *list_snapshots, operationId: list_snapshots_by_name}
    post: {<<: *create_snapshot, operationId: create_snapshot_by_name}
  /v1/zones/{zone}/volumes/{name}/snapshots/{snapshot}:
    parameters: [*timeout, *zone, *name, *snapshot]
    delete: {<<: *delete_snapshot, operationId: delete_snapshot_by_name}
  /v1/zones/{zone}/volumes/{name}/snapshots/{snapshot}/revert:
    parameters: [*timeout, *zone, *name, *snapshot]
    post: {<<: *revert_volume, operationId: revert_volume_by_name}
  /v1/zones/{zone}/volumes/{name}/snapshots/{snapshot}/attach:
    parameters: [*timeout, *zone, *name, *snapshot]
    post: {<<: *attach_snapshot, operationId: attach_snapshot_by_name}
  /v1/zones/{zone}/schedules:
    parameters: [*timeout, *zone]
    get:
      operationId: list_schedules
      summary: List a zone's schedules. An operator who names no tenant gets those of all tenants.
      parameters: [*tenant, {name: page_token, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [schedules, next_page_token]
                properties:
                  schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
                  next_page_token: {type: [string, "null"]}
        default: *error
    post:
      operationId: create_schedule
      summary: Take snapshots, and optionally backups, of the tenant's volumes that have a label
      parameters: [*idempotency_key, *tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, labels, interval_seconds, keep_count]
              properties:
                name: {$ref: "#/components/schemas/Name", maxLength: 46}
                labels: {$ref: "#/components/schemas/Labels", minProperties: 1, maxProperties: 1}
                interval_seconds: &interval_seconds {type: integer, minimum: 1, maximum: 31622400}
                keep_count: &keep_count {type: integer, minimum: 1, maximum: 100}
                group: {type: boolean, default: false, description: Cut all of the volumes at one moment}
                backup_store: {type: string, description: The name of a store of the region}
      responses:
        "201": &schedule
          description: The schedule
          content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: *error
  /v1/zones/{zone}/schedules/{schedule}:
    parameters: [*timeout, *zone, *tenant, {name: schedule, in: path, required: true, schema: {type: string}}]
    get:
      operationId: get_schedule
      summary: Show a schedule and its state
      responses: {"200": *schedule, default: *error}
    patch:
      operationId: update_schedule
      summary: Change a schedule's interval or retention. It takes the quota of the tenant's token.
      parameters: [*idempotency_key, &schedule_revision {name: revision, in: query, description: The call fails with 409 unless the schedule has it, schema: {type: string}}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties: {interval_seconds: *interval_seconds, keep_count: *keep_count}
      responses: {"200": *schedule, default: *error}
    delete:
      operationId: delete_schedule
      summary: Delete a schedule. Its snapshots and backups stay.
      parameters: [*schedule_revision]
      responses: {"200": *schedule, default: *error}
  /v1/zones/{zone}/snapshot-groups:
    parameters: [*timeout, *zone]
    get:
      operationId: list_snapshot_groups
      summary: List a tenant's group snapshots in a zone
      parameters: [*tenant, {name: page_token, in: query, schema: {type: string}}]
      responses:
        "200":
          description: A page, which may be empty although another follows
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [groups, next_page_token]
                properties:
                  groups: {type: array, items: {$ref: "#/components/schemas/SnapshotGroup"}}
                  next_page_token: {type: [string, "null"]}
        default: *error
    post:
      operationId: create_snapshot_group
      summary: Take one crash-consistent snapshot of several volumes. Succeeds once all of their members hold it.
      description: The volumes belong to one tenant. Those that are attached must be on one agent, and in no live migration.
      parameters: [*idempotency_key, *tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name, volumes]
              properties:
                name: {$ref: "#/components/schemas/Name", description: Of each volume's snapshot}
                volumes: {type: array, minItems: 1, maxItems: 32, items: {type: string, description: An id or a name}}
      responses:
        "201": &snapshot_group
          description: The group
          content: {application/json: {schema: {$ref: "#/components/schemas/SnapshotGroup"}}}
        default: *error
  /v1/snapshot-groups/{group_id}:
    parameters: [*timeout, &group_id {name: group_id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: show_snapshot_group
      summary: Show a group snapshot
      responses: {"200": *snapshot_group, default: *error}
    delete:
      operationId: delete_snapshot_group
      summary: Delete the group's snapshot of each volume, or cancel its creation
      parameters: [*idempotency_key]
      responses: {"200": *empty, default: *error}
  /v1/snapshot-groups/{group_id}/revert:
    parameters: [*timeout, *group_id]
    post:
      operationId: revert_snapshot_group
      summary: Revert every volume of a complete group. All must be detached
      parameters:
        - *idempotency_key
        - {name: revision, in: query, description: The group's `revision` that the caller last read. Any other gives 412., schema: {type: string}}
      responses: {"200": *empty, default: *error}
  /v1/zones/{zone}/top-volumes:
    parameters: [*timeout, *zone]
    get:
      operationId: list_top_volumes
      summary: List the busiest volumes, or those that have waited longest (operators)
      parameters:
        - {name: order, in: query, schema: {enum: [iops, bandwidth, wait], default: iops}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100, default: 20}}
        - {name: server, in: query, schema: {type: string}}
      responses:
        "200":
          description: The volumes, the highest first
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [volumes]
                properties:
                  volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
        default: *error
  /v1/zones/{zone}/usage:
    parameters: [*timeout, *zone]
    get:
      operationId: get_usage
      summary: Show a tenant's totals. An operator who names no tenant gets those of all.
      parameters: [*tenant, *page_token]
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/UsagePage"}}}
        default: *error
  /v1/zones/{zone}/recovery:
    parameters: [*timeout, *zone]
    get:
      operationId: get_recovery_status
      summary: Show the recovery queue (operators)
      parameters:
        - {name: entry_limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 20}}
      responses:
        "200": *recovery_status
        default: *error
    patch:
      operationId: update_recovery_settings
      summary: Pause or resume recovery, or change its other settings (operators)
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecoverySettings"}}}
      responses: {"200": *recovery_status, default: *error}
  /v1/zones/{zone}/recovery/budget:
    parameters: [*timeout, *zone]
    put:
      operationId: set_recovery_budget
      summary: Set the recovery budget (operators)
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [budget]
              properties:
                budget: {type: string, examples: ["20%", 50MiB/s, "0"]}
                copy_limit:
                  description: A lower limit for copies alone. Omitting it removes the limit.
                  type: string
      responses: {"200": *recovery_status, default: *error}
  /v1/zones/{zone}/servers:
    parameters: [*timeout, *zone]
    get:
      operationId: list_servers
      summary: List a zone's servers (operators)
      responses:
        "200":
          description: The servers, by name
          content: {application/json: {schema: {$ref: "#/components/schemas/ServerList"}}}
        default: *error
  /v1/zones/{zone}/servers/{server}:
    parameters: [*timeout, *zone, &server {name: server, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: remove_server
      summary: Remove a stopped server (operators)
      description: Without `force`, fails while the server has a replica or a `retention_reason`.
      parameters:
        - {name: force, in: query, schema: {type: boolean, default: false}}
        - &zone_revision {$ref: "#/components/parameters/ZoneRevision"}
      responses: {"200": *empty, default: *error}
  /v1/zones/{zone}/servers/{server}/mode:
    parameters: [*timeout, *zone, *server]
    put:
      operationId: set_server_mode
      summary: Drain a server, prepare it for maintenance, or return it to service (operators)
      description: The progress is in `servers` of the recovery status.
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody: &mode_body
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [mode]
              properties:
                mode: {$ref: "#/components/schemas/ServerMode"}
                moves_written_volumes:
                  type: boolean
                  description: >
                    In maintenance, move the volumes that were written in the last 30 minutes away, and
                    back once the server is in service. `is_prepared` then says when it may be stopped.
      responses: {"200": *recovery_status, default: *error}
  /v1/zones/{zone}/servers/{server}/stop-forecast:
    parameters: [*timeout, *zone, *server]
    get:
      operationId: get_server_stop_forecast
      summary: Say what would happen if a server stopped now (operators)
      responses:
        "200": &stop_forecast
          description: The forecast
          content: {application/json: {schema: {$ref: "#/components/schemas/StopForecast"}}}
        default: *error
  /v1/zones/{zone}/racks/{rack}/mode:
    parameters: [*timeout, *zone, &rack {name: rack, in: path, required: true, schema: {type: string}}]
    put:
      operationId: set_rack_mode
      summary: Set the mode of all servers that a rack has now, in one step (operators)
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody: *mode_body
      responses: {"200": *recovery_status, default: *error}
  /v1/zones/{zone}/racks/{rack}/stop-forecast:
    parameters: [*timeout, *zone, *rack]
    get:
      operationId: get_rack_stop_forecast
      summary: Say what would happen if all servers of a rack stopped now (operators)
      responses: {"200": *stop_forecast, default: *error}
  /v1/zones/{zone}/domains/{domain}/mode:
    parameters: [*timeout, *zone, &domain {name: domain, in: path, required: true, schema: {type: string}}]
    put:
      operationId: set_domain_mode
      summary: Set the mode of all servers that a failure domain has now, in one step (operators)
      parameters: [{$ref: "#/components/parameters/SettingsRevision"}]
      requestBody: *mode_body
      responses: {"200": *recovery_status, default: *error}
  /v1/zones/{zone}/domains/{domain}/stop-forecast:
    parameters: [*timeout, *zone, *domain]
    get:
      operationId: get_domain_stop_forecast
      summary: Say what would happen if all servers of a failure domain stopped now (operators)
      responses: {"200": *stop_forecast, default: *error}
  /v1/zones/{zone}/max-volume-size:
    parameters: [*timeout, *zone]
    get:
      operationId: get_max_volume_size
      summary: Show the largest volume that the caller could create now
      description: For a volume without segments, a reserved standby or a spread group.
      responses:
        "200":
          description: The size, which is 0 if no volume can be created
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [size_bytes, limited_by]
                properties:
                  size_bytes: {$ref: "#/components/schemas/Count"}
                  limited_by: {enum: [space, quota]}
        default: *error
  /v1/zones/{zone}/default-layout:
    parameters: [*timeout, *zone]
    get:
      operationId: get_default_layout
      summary: Show the layout of new volumes that name none (operators)
      responses:
        "200": &default_layout
          description: The layout
          content: {application/json: {schema: {$ref: "#/components/schemas/DefaultLayout"}}}
        default: *error
    put:
      operationId: set_default_layout
      summary: Divide the zone's large new volumes into segments (operators)
      parameters: [*zone_revision]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DefaultLayout"}}}
      responses: {"200": *default_layout, default: *error}
  /v1/zones/{zone}/encryption:
    parameters: [*timeout, *zone]
    get:
      operationId: get_zone_encryption
      summary: Show whether every new volume of the zone is encrypted
      responses:
        "200": &zone_encryption
          description: The setting
          content: {application/json: {schema: {$ref: "#/components/schemas/ZoneEncryption"}}}
        default: *error
    put:
      operationId: set_zone_encryption
      summary: Encrypt every new volume of the zone, and refuse plaintext clones (operators)
      parameters: [*zone_revision]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ZoneEncryption"}}}
      responses: {"200": *zone_encryption, default: *error}
  /v1/zones/{zone}/recovery/witness-timeout:
    parameters: [*timeout, *zone]
    get:
      operationId: get_witness_timeout
      summary: Show how long a restarted replica waits for a server that stays down (operators)
      responses:
        "200": &witness_timeout
          description: The timeout
          content: {application/json: {schema: {$ref: "#/components/schemas/WitnessTimeout"}}}
        default: *error
    put:
      operationId: set_witness_timeout
      summary: State that the zone's disks are never restored from images (operators)
      parameters: [*zone_revision]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WitnessTimeout"}}}
      responses: {"200": *witness_timeout, default: *error}
  /v1/zones/{zone}/recovery/release-awaited:
    parameters: [*timeout, *zone]
    post:
      operationId: release_awaited
      summary: Serve the volumes whose restarted replica waits for a server that is down (operators)
      parameters: [*zone_revision]
      description: >-
        The caller states that no disk was restored from an image. Such a disk could lack
        acknowledged writes.
      responses:
        "200":
          description: The outcome. The counts are of volumes and segments.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [awaited_servers, released_count, refused_count]
                properties:
                  awaited_servers: {type: array, items: {type: string}}
                  released_count: {type: integer}
                  refused_count: {type: integer, description: A standby has writes that the replica lacks}
        default: *error
  /v1/zones/{zone}/rebuild:
    parameters: [*timeout, *zone]
    post:
      operationId: rebuild_zone
      summary: Start a rebuild of the zone's records, or decide what it left in doubt (operators)
      parameters: [*zone_revision]
      description: >
        `accept` without `volume_id` declares that all of the zone's servers have reported. `accept`
        and `discard` fail with 503 until they have taken effect, so repeat them.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [action]
              properties:
                action: {enum: [start, accept, discard]}
                volume_id: {type: string}
      responses: {"200": *empty, default: *error}
  /v1/status:
    parameters: [*timeout]
    get:
      operationId: get_status
      summary: Summarize every zone (operators)
      responses:
        "200":
          description: A zone's `summary` or `recovery` is null if its service did not answer
          content: {application/json: {schema: {$ref: "#/components/schemas/RegionStatus"}}}
        default: *error
  /v1/backup-stores:
    parameters: [*timeout]
    get:
      operationId: list_backup_stores
      summary: List the names of the region's backup stores
      responses:
        "200":
          description: The stores
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [stores]
                properties: {stores: {type: array, items: {type: string}}}
        default: *error
  /v1/backup-stores/{store}/backups:
    parameters: [*timeout, &store {name: store, in: path, required: true, schema: {type: string}}]
    get:
      operationId: list_backups
      summary: List a store's backups, oldest first
      description: A tenant sees its own backups and an operator sees all.
      parameters:
        - *tenant
        - {name: volume_id, in: query, description: "Only the backups of this volume, which may be gone", schema: {type: string}}
      responses:
        "200":
          description: The backups
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupList"}}}
        default: *error
    post:
      operationId: create_backup
      summary: Start a job that backs up a snapshot, or resumes its interrupted backup
      parameters: [*idempotency_key]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [volume_id, snapshot]
              properties:
                volume_id: {type: string}
                snapshot: {$ref: "#/components/schemas/Name"}
                full: {type: boolean, description: Share no data with earlier backups}
                group: &backup_group {type: boolean, description: Covers every volume of the group snapshot}
                bytes_per_second: &backup_rate
                  description: Limits the uncompressed data. It is 0 for the store's limit, or at least 1 MiB.
                  $ref: "#/components/schemas/Count"
      responses: &backup_job_responses
        "202": &backup_job
          description: The job. A call that equals that of a running job returns that job.
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupJob"}}}
        default: *error
  /v1/backup-stores/{store}/backups/{backup_id}:
    parameters: [*timeout, *store, &backup_id {name: backup_id, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: delete_backup
      summary: Start a job that deletes a backup. The others stay whole
      parameters:
        - *idempotency_key
        - *tenant
        - {name: group, in: query, description: Deletes the backup of each volume of its group snapshot. Fails if a volume has several, schema: {type: boolean}}
      responses: *backup_job_responses
  /v1/backup-stores/{store}/backups/{backup_id}/verify:
    parameters: [*timeout, *store, *backup_id]
    post:
      operationId: verify_backup
      summary: Start a job that reads all of a backup and checks its checksums
      parameters: [*idempotency_key, *tenant]
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {group: *backup_group, bytes_per_second: *backup_rate}}
      responses: *backup_job_responses
  /v1/backup-stores/{store}/backups/{backup_id}/restore:
    parameters: [*timeout, *store, *backup_id]
    post:
      operationId: restore_backup
      summary: Start a job that creates a volume from a backup, or resumes its interrupted restore
      description: The volume belongs to the backup's tenant, unless an operator names another.
      parameters: [*idempotency_key, *tenant]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [zone]
              properties:
                zone: {type: string}
                name: {$ref: "#/components/schemas/Name", description: "Required without `group`, and refused with it"}
                group: *backup_group
                name_suffix: {type: string, description: "With `group`, follows each volume's former name"}
                segment_size_bytes:
                  $ref: "#/components/schemas/SegmentSize"
                  description: If it is absent, the volume has the layout of the backup's source.
                encrypt: *encrypt
                bytes_per_second: *backup_rate
      responses: *backup_job_responses
  /v1/backup-jobs:
    parameters: [*timeout]
    get:
      operationId: list_backup_jobs
      summary: List the running backup jobs of this API instance
      responses:
        "200":
          description: A tenant's own jobs, or all for an operator
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [jobs]
                properties: {jobs: {type: array, items: {$ref: "#/components/schemas/BackupJob"}}}
        default: *error
  /v1/backup-jobs/{job_id}:
    parameters: [*timeout, {name: job_id, in: path, required: true, schema: {type: string}}]
    get:
      operationId: show_backup_job
      summary: Show a backup job's progress or result
      description: >-
        Only the instance that started a job knows it, until it restarts or 1,000 later jobs have ended.
        After a 404, repeat the call that started the job, which resumes its work.
      responses: {"200": {<<: *backup_job, description: The job}, default: *error}
    delete:
      operationId: cancel_backup_job
      summary: Stop a backup job. What it has done stays, and a repeated call resumes it
      responses: {"200": {<<: *backup_job, description: The job}, default: *error}
  /v1/tokens:
    parameters: [*timeout]
    post:
      operationId: issue_token
      summary: Issue a token (operators)
      parameters: [*idempotency_key]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [tenant]
              properties:
                tenant: {$ref: "#/components/schemas/Name"}
                role: {enum: [tenant, operator], default: tenant}
                lifetime_seconds: {type: integer, minimum: 1, maximum: 315360000, default: 2592000}
                quota: {$ref: "#/components/schemas/Quota"}
      responses:
        "201":
          description: The token, which is not stored and cannot be shown again
          content: {application/json: {schema: {$ref: "#/components/schemas/IssuedToken"}}}
        default: *error
  /v1/tokens/self:
    parameters: [*timeout]
    get:
      operationId: get_own_token
      summary: Show the claims of the caller's token
      responses:
        "200":
          description: The claims
          content: {application/json: {schema: {$ref: "#/components/schemas/Claims"}}}
        default: *error
  /v1/tokens/{token_id}:
    parameters:
      - *timeout
      - {name: token_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{24}$"}}
    delete:
      operationId: revoke_token
      summary: Revoke a token (operators)
      responses:
        "200":
          description: At least one zone has stored the revocation
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: *error
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    Timeout:
      name: Bulkhead-Timeout-Ms
      in: header
      description: The time that the caller will wait. A value above 10000 counts as 10000.
      schema: {type: integer, minimum: 1, default: 5000}
    Zone: {name: zone, in: path, required: true, schema: {type: string}}
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    VolumeId: {name: volume_id, in: path, required: true, schema: {$ref: "#/components/schemas/VolumeId"}}
    Tenant:
      name: tenant
      in: query
      description: The tenant for which an operator acts. A tenant's token that names another gets 403.
      schema: {type: string, minLength: 1}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: Makes the call safe to repeat after a timeout or a 503.
      schema: {type: string, minLength: 1, maxLength: 128}
    SettingsRevision:
      name: settings_revision
      in: query
      description: The `settings_revision` of the recovery status that the caller last read. Any other gives 412.
      schema: {type: string, pattern: "^[0-9a-f]{16}$"}
    ZoneRevision:
      name: revision
      in: query
      description: The `revision` in the summary of the server list that the caller last read. Any other gives 412.
      schema: {type: string, pattern: "^[0-9a-f]{16}$"}
    Revision:
      name: revision
      in: query
      description: The volume's `revision` that the caller last read. Any other revision gives 412.
      schema: {type: string, pattern: "^[0-9a-f]{16}$"}
  responses:
    Error:
      description: >
        Repeat after 429 and 503, with the same idempotency key. Repeat after 409, 412 and 507 only once
        their cause is resolved. 400, 401, 403, 404, 405, 413, 431 and 500 are final.
      headers:
        Retry-After:
          description: Seconds to wait, with jitter. Present with 429 and 503.
          schema: {type: integer}
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorBody"}}}
  schemas:
    Count: {type: integer, minimum: 0}
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    VolumeId:
      description: "`vol-ZONE-CELL-NUMBER`, with the number in 16 hexadecimal digits"
      type: string
      pattern: "^vol-.+-[0-9]+-[0-9a-f]{16}$"
    Size: {type: integer, minimum: 4096, maximum: 17592186044416, multipleOf: 4096}
    Labels:
      type: object
      maxProperties: 16
      propertyNames: {$ref: "#/components/schemas/Name"}
      additionalProperties: {type: string, minLength: 1, maxLength: 128}
    SegmentSize:
      description: >-
        Each range of this size is its own pair, and P2 and P3 hold for each, not for the whole volume.
        0 means one pair. A volume has at most 1,024 segments. See docs/using/segments.md.
      type: integer
      minimum: 0
      maximum: 17592186044416
      multipleOf: 1048576
    WitnessTimeout:
      type: object
      additionalProperties: false
      required: [witness_timeout_seconds]
      properties:
        witness_timeout_seconds:
          type: number
          minimum: 0
          maximum: 86400
          description: 0 turns it off, which is the default. Otherwise it is at least 1.
    ZoneEncryption:
      type: object
      additionalProperties: false
      required: [is_default]
      properties: {is_default: {type: boolean}}
    DefaultLayout:
      type: object
      additionalProperties: false
      required: [segment_size_bytes]
      properties:
        segment_size_bytes: {$ref: "#/components/schemas/SegmentSize"}
        threshold_bytes:
          type: integer
          description: Only larger volumes are segmented. The default is `segment_size_bytes`.
    Limits:
      description: >-
        0 means no limit. In a tenant's request, 0 or an absent field selects the ceiling if there is
        one, and a value above the ceiling fails with 403. An operator's values become the ceilings.
      type: object
      additionalProperties: false
      properties:
        iops: &count {$ref: "#/components/schemas/Count"}
        bytes_per_second: *count
    Error:
      type: object
      additionalProperties: false
      required: [code, cause, remedy]
      properties:
        code:
          enum: [invalid_argument, unauthenticated, permission_denied, not_found, method_not_allowed,
                 already_exists, conflict, request_too_large, quota_exceeded, zone_full, overloaded,
                 throttled, unavailable, timeout, pending, revision_mismatch, cancelled, data_loss,
                 internal]
        cause: {type: string}
        remedy: {type: string}
        reason:
          enum: [volume_not_found, snapshot_not_found, snapshot_exists, other_holder]
          description: The controller's statement that the outcome which the call asks for holds already
    Backup:
      type: object
      additionalProperties: false
      required: [id, tenant, state]
      properties:
        id: {type: string}
        tenant: {type: string}
        state: {enum: [complete, incomplete, deleting, unreadable]}
        error: {type: string, description: "Why the manifest, and with it the following fields, is missing"}
        volume_id: {type: string}
        volume_name: {type: string}
        snapshot: {type: string}
        snapshot_created_at: {type: string, format: date-time}
        created_at: {type: string, format: date-time}
        size_bytes: *count
        is_encrypted: {type: boolean}
        wrapped_key: &wrapped_key
          description: "PROVIDER:VERSION:DATA_KEY_ID:BASE64, or null for plaintext. It is of no use without the wrapping key"
          type: [string, "null"]
        data_bytes: {type: integer, description: The part of the volume that was written}
        changed_bytes: {type: integer, description: "The part of the data that is not from the base, uncompressed"}
        base_id: {type: [string, "null"], description: "Null for a full backup. The base may have been deleted"}
        group_id: {type: string, description: Only if the snapshot was part of a group snapshot}
        group_volume_count: *count
        uploaded_bytes: {type: integer, description: "Only from a create: what this job has stored, compressed"}
        is_resumed: {type: boolean, description: Only from a create}
    BackupList:
      type: object
      additionalProperties: false
      required: [backups, unusable_backups]
      properties:
        backups: {type: array, items: {$ref: "#/components/schemas/Backup"}}
        unusable_backups: {type: array, items: {$ref: "#/components/schemas/Backup"}}
    BackupJob:
      type: object
      additionalProperties: false
      required: [id, tenant, store, action, subject, state, started_at, progress, result, error]
      properties:
        id: {type: string}
        tenant: {type: string, description: Of the token that started it}
        store: {type: string}
        action: {enum: [create, verify, restore, delete]}
        subject: {type: string, description: "VOLUME_ID@SNAPSHOT, or a backup's id"}
        state: {enum: [running, succeeded, failed, cancelled]}
        started_at: {type: string, format: date-time}
        progress:
          type: [object, "null"]
          additionalProperties: false
          required: [phase, done_bytes, total_bytes]
          properties:
            phase: {enum: [uploading, restoring, verifying]}
            done_bytes: *count
            total_bytes: *count
        result:
          anyOf:
            - {type: "null", description: The job has not succeeded}
            - {$ref: "#/components/schemas/Backup", description: Of a create or a verify}
            - description: Of a delete
              type: object
              additionalProperties: false
              required: [id]
              properties: {id: {type: string}}
            - description: Of a restore. It also has the fields of a Volume
              type: object
              required: [id, backup_id, downloaded_bytes, is_resumed]
              properties: {id: {type: string}, backup_id: {type: string}, downloaded_bytes: *count, is_resumed: {type: boolean}}
            - description: With `group`. Each element is one of the results above
              type: object
              additionalProperties: false
              required: [members]
              properties: {members: {type: array, items: {type: object}}}
        error: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Error"}]}
    ErrorBody:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    ZoneList:
      type: object
      additionalProperties: false
      required: [zones]
      properties:
        zones: {type: array, items: {type: string}}
    Volume:
      type: object
      additionalProperties: false
      required: [id, name, zone, tenant, size_bytes, epoch, primary, mirror, health, health_reason,
                 bad_block_count, attached_host, attached_agent_id, pending_operations, revision, limits,
                 limit_ceilings, is_relayed, created_at]
      properties:
        id: {$ref: "#/components/schemas/VolumeId"}
        name: {type: string}
        zone: {type: string}
        tenant: {type: string}
        size_bytes: *count
        used_bytes: {type: [integer, "null"], description: "Written and not trimmed, in units of 256 KiB. Null until the primary has reported"}
        snapshot_bytes: {type: integer, description: "What its snapshots hold, and add to the tenant's charge"}
        is_waiting_for_disk_space:
          type: boolean
          description: A write waits, because a member's disk has no room for a new chunk
        is_waiting_for_snapshot_space:
          type: boolean
          description: A write waits, because a member lacks the space to keep the data that a snapshot shares
        activity: {$ref: "#/components/schemas/Activity"}
        epoch: *count
        standby: {$ref: "#/components/schemas/StandbyMode"}
        spread_group: {type: [string, "null"]}
        primary: {type: string, description: The server's name}
        mirror: {type: string}
        health: &health {enum: [healthy, degraded, unavailable]}
        segment_size_bytes: {$ref: "#/components/schemas/SegmentSize"}
        segments:
          description: >
            The volume's pairs; one for the default layout. The volume has the `health` of the worst,
            and the `epoch`, `primary` and `mirror` of the first.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, offset, epoch, primary, mirror, health]
            properties:
              id: {type: string, description: The pair's id in logs and in the recovery queue}
              offset: *count
              epoch: *count
              primary: {type: string}
              mirror: {type: string}
              health: *health
        client_wait_seconds:
          description: How long a request has waited, as the client reports it. 0 unless it is stalled.
          type: number
        health_reason: {type: string, description: Why the volume is not writable; empty if it is}
        is_relayed:
          type: boolean
          description: The members cannot reach each other, and replicate through the volume's client
        bad_block_count:
          type: integer
          description: Blocks that a member cannot read and has not yet repaired. Reads of them may wait or fail
        conflict_count:
          type: integer
          description: The blocks among those, and the snapshots, in which the members differ. Reads of them fail
        attached_host: {type: [string, "null"], description: Null once the last attachment is fenced}
        attached_agent_id: {type: [string, "null"]}
        migration:
          description: The second host of a live migration. `attached_host` is the one that may write.
          type: [object, "null"]
          additionalProperties: false
          required: [read_only_host, read_only_agent_id, is_handed_over]
          properties:
            read_only_host: {type: string}
            read_only_agent_id: {type: [string, "null"]}
            is_handed_over: {type: boolean}
        pending_operations:
          description: Changes that are recorded, and that the members have not confirmed yet
          type: array
          items:
            type: object
            additionalProperties: false
            required: [kind]
            properties:
              kind: {type: string, examples: [detach, resize, promote, snapshot, group_snapshot, revert]}
              is_waiting:
                description: Whether a revert waits for a member to get the snapshot or the space
                type: boolean
              size_bytes: *count
        revision:
          description: Changes with every applied call. Null while the controller is an earlier release
          type: [string, "null"]
        limits: {$ref: "#/components/schemas/Limits"}
        labels: *labels
        is_protected: *is_protected
        is_encrypted: {type: boolean}
        wrapped_key: *wrapped_key
        restoring_from: {type: [string, "null"], description: The backup of a restore that has not completed}
        restorable_until: *restorable_until
        limit_ceilings: {$ref: "#/components/schemas/Limits"}
        created_at: {type: string, format: date-time}
    Activity:
      description: Means over the last few seconds, as the primary measures them
      type: object
      additionalProperties: false
      required: [read_iops, write_iops, read_bytes_per_second, write_bytes_per_second,
                 read_latency_seconds, write_latency_seconds, throttled_seconds, is_throttled]
      properties:
        read_iops: {type: number}
        write_iops: {type: number}
        read_bytes_per_second: *count
        write_bytes_per_second: *count
        read_latency_seconds: {type: number}
        write_latency_seconds: {type: number}
        throttled_seconds: {type: number, description: The part of a request's latency that the I/O limits cause}
        is_throttled: {type: boolean, description: Whether that is more than half}
    EventPage:
      type: object
      additionalProperties: false
      required: [events, next_page_token]
      properties:
        next_page_token: &optional_text {type: [string, "null"]}
        events:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [time, zone, kind, cause, volume_id, volume_name, tenant, segment_index, server,
                       other_server, duration_seconds, description]
            properties:
              time: {type: string, format: date-time}
              zone: {type: string}
              kind: {type: string, examples: [failover, copy, stall, wait, server_down, server_up, copy_purged]}
              cause: {type: [string, "null"], examples: [member_down, out_of_sync, planned, slow_member, snapshot_space, disk_space]}
              volume_id: *optional_text
              volume_name: *optional_text
              tenant: *optional_text
              segment_index: *count
              server: {type: string}
              other_server: *optional_text
              duration_seconds: {type: number}
              description: {type: string}
    UsagePage:
      type: object
      additionalProperties: false
      required: [tenants, next_page_token]
      properties:
        next_page_token: *optional_text
        tenants:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [tenant, volume_count, size_bytes, used_bytes, charged_bytes, unmeasured_pair_count]
            properties:
              tenant: {type: string}
              volume_count: *count
              size_bytes: *count
              used_bytes: *count
              snapshot_bytes: {type: integer, description: What the tenant's snapshots hold}
              charged_bytes: {type: integer, description: "What counts against the quota, with `snapshot_bytes`"}
              unmeasured_pair_count: {type: integer, description: "Pairs that have not reported yet, and are missing from `used_bytes`"}
    Snapshot:
      type: object
      additionalProperties: false
      required: [name, size_bytes, health, created_at]
      properties:
        name: {type: string}
        snapshot_id: {type: integer, description: "Higher for a later snapshot of the volume. An attachment has it too"}
        content_id: {type: string, description: "Random. With `snapshot_id`, it identifies the content"}
        size_bytes: *count
        health: {enum: [healthy, degraded, unavailable, pending], description: "Whether two, one or no members hold it"}
        created_at: {type: string, format: date-time, description: "The present time while it is unknown, as for a pending snapshot"}
        group_id: {type: string, description: Only for a part of a group snapshot}
        group_volume_count: {type: integer, description: "With `group_id`: the volumes that the group was taken of"}
    Schedule:
      type: object
      additionalProperties: false
      required: [name, zone, tenant, revision, labels, interval_seconds, keep_count, group, backup_store, created_at, state, volume_count, last_snapshot_at, last_backup_at, error]
      properties:
        name: {type: string}
        zone: {type: string}
        tenant: {type: string}
        revision: {type: string}
        labels: {$ref: "#/components/schemas/Labels"}
        interval_seconds: *interval_seconds
        keep_count: *keep_count
        group: {type: boolean}
        backup_store: {type: [string, "null"]}
        created_at: {type: string, format: date-time}
        state: {enum: [unknown, current, failing, late]}
        volume_count: {$ref: "#/components/schemas/Count"}
        last_snapshot_at: {type: [string, "null"], description: Of the volume whose newest snapshot is oldest}
        last_backup_at: {type: [string, "null"], description: Likewise the time of the newest snapshot that is known to be backed up}
        error: {type: [string, "null"], description: Why the last attempt for one of the volumes has failed}
    SnapshotGroup:
      type: object
      additionalProperties: false
      required: [id, zone, tenant, name, health, created_at, volume_count, members]
      properties:
        id: {type: string, examples: [grp-a-0-5f3a9c0e12d4b768]}
        zone: {type: string}
        tenant: {type: string}
        name: {type: string}
        health:
          enum: [healthy, degraded, unavailable, pending, incomplete]
          description: That of its worst snapshot, or `incomplete` while it has fewer than `volume_count` members
        created_at: {type: string, format: date-time}
        revision: {type: [string, "null"], description: Only when one group is shown. It changes with each of its volumes' revisions}
        volume_count: *count
        members:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [volume_id, volume_name, snapshot]
            properties:
              volume_id: {type: string}
              volume_name: {type: string}
              snapshot: {$ref: "#/components/schemas/Snapshot"}
    VolumePage:
      type: object
      additionalProperties: false
      required: [volumes, next_page_token, unreachable_zones]
      properties:
        volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
        next_page_token: {type: [string, "null"]}
        unreachable_zones: {type: array, items: {type: string}}
    SealedAttachment:
      description: Holds no secret. Only the owner of the call's `public_key` can open it.
      type: object
      additionalProperties: false
      required: [format_version, id, name, zone, size_bytes, sealed_document]
      properties:
        format_version: {type: integer}
        id: {type: string}
        name: {type: string}
        zone: {type: string}
        size_bytes: *count
        sealed_document: {type: string, contentEncoding: base64, description: An Attachment in a sealed box of libsodium}
    Attachment:
      description: Holds a secret that opens the volume until it is detached.
      type: object
      additionalProperties: false
      required: [id, name, zone, host, agent_id, size_bytes, controllers, config]
      properties:
        id: {type: string, description: "The volume's id, with a suffix for a snapshot"}
        snapshot_id: {type: integer, description: Only of a snapshot}
        name: {type: string}
        zone: {type: string}
        host: {type: string}
        agent_id: {type: [string, "null"]}
        size_bytes: *count
        controllers: {type: array, items: {type: string, description: "host:port"}}
        format_version: {type: integer, description: "Only of a snapshot, or a segmented or encrypted volume, which older clients refuse"}
        sealed_key: {type: string, contentEncoding: base64, description: "An encrypted volume's data key, sealed to `public_key`"}
        is_ciphertext: {type: boolean, description: "In place of `sealed_key`, if the call had `ciphertext`"}
        segments: {type: array, items: {type: object}, description: "The config of each segment, like `config`"}
        config:
          description: >
            VolumeConfig of src/protocol/volume.proto in the standard JSON mapping of protobuf, with
            the original field names: 64-bit integers are decimal strings and bytes are base64.
          type: object
          required: [volume_id, version, epoch, primary, mirror, size_bytes, attachment_number,
                     attachment_secret]
          properties:
            volume_id: &decimal {type: string, pattern: "^[0-9]+$"}
            version: *decimal
            epoch: *decimal
            size_bytes: *decimal
            attachment_number: *decimal
            attachment_secret: {type: string, contentEncoding: base64}
            primary: &member
              type: object
              required: [node_id, server_name, address]
              properties:
                node_id: *decimal
                server_name: {type: string}
                address: {type: string}
            mirror: *member
    RecoveryEntry:
      type: object
      additionalProperties: false
      required: [volume_id, tenant, purpose, is_active, reason, explanation, has_waiting_writer,
                 remaining_bytes, bytes_per_second, degraded_seconds, estimated_seconds,
                 source_server, target_server]
      properties:
        volume_id: {$ref: "#/components/schemas/VolumeId"}
        tenant: {type: string}
        is_active: {type: boolean}
        purpose: {type: string, examples: [remirror, drain, rebalance]}
        reason: {type: string, description: "Why the volume waits, as a stable identifier"}
        explanation: {type: string, description: "The reason as a sentence, with the remedy"}
        suggested_command: {type: [string, "null"], description: A command that shortens the wait}
        has_waiting_writer: {type: boolean}
        remaining_bytes: *count
        bytes_per_second: *count
        degraded_seconds: {type: number}
        estimated_seconds: {type: [number, "null"]}
        source_server: {type: string}
        target_server: {type: string}
    RecoveryStatus:
      type: object
      additionalProperties: false
      required: [zone, budget, budget_bytes_per_second, rejoin_bytes_per_second,
                 granted_bytes_per_second, queued_count, active_count, copied_bytes_total,
                 rejoin_bytes_total, queued_count_by_reason, estimated_seconds, capacity_bytes,
                 provisioned_bytes, degraded_count, standby_count, waiting_writer_count,
                 longest_writer_wait_seconds, is_failure_correlated, reporting_node_count,
                 remaining_bytes, settings, prioritized_volume_ids, servers, entries]
      properties:
        zone: {type: string}
        settings_revision: {type: [string, "null"], description: Null while placement is not upgraded}
        budget: {type: string, description: As the operator set it}
        budget_bytes_per_second: *count
        copy_limit_bytes_per_second: {type: [integer, "null"]}
        rejoin_bytes_per_second:
          description: What rejoin and repair may use without a grant. It is part of a budget above 0.
          type: integer
        shared_rack_count: {type: integer, description: Volumes with both replicas in one rack}
        domain_count: {type: integer, description: The failure domains of the zone's servers}
        unlabeled_server_count: {type: integer, description: "Servers without a domain, in a zone with domains"}
        shared_domain_count: {type: integer, description: Volumes with both replicas in one of several domains}
        shared_domain_standby_count:
          description: Standbys in the domain of a replica, in a zone with a third domain
          type: integer
        granted_bytes_per_second: *count
        queued_count: *count
        active_count: *count
        copied_bytes_total:
          $ref: "#/components/schemas/Count"
          description: >-
            Data bytes that the zone's servers have sent for copies, after compression. It includes
            copies that the controller granted while placement was down. Each change of leader omits
            about a second before it, and the time until a server reports to the new leader.
        rejoin_bytes_total: *count
        queued_count_by_reason: {type: object, additionalProperties: *count}
        estimated_seconds: {type: [number, "null"]}
        capacity_bytes: *count
        provisioned_bytes: *count
        stored_bytes: &stored_bytes
          description: The physical space in use, without standbys and cached copies
          type: integer
          minimum: 0
        overcommitted_disk_count:
          description: The disks whose provisioned bytes exceed their capacity
          type: integer
          minimum: 0
        seconds_until_full:
          description: For the first of those disks, at its recent rate. Null if none is filling
          type: [number, "null"]
        first_full_server: {type: [string, "null"]}
        degraded_count: *count
        standby_count: *count
        current_standby_count: {type: integer, description: "Standbys that follow their volume's writes"}
        are_standbys_held_down: {type: boolean, description: "After a correlated failure, no new standby starts"}
        missing_standby_count: {type: integer, description: Volumes that lack their reserved standby}
        spread_violation_count:
          description: Volumes that have to leave a server that they share within their spread group
          type: integer
        waiting_writer_count: *count
        longest_writer_wait_seconds: {type: number}
        is_failure_correlated: {type: boolean}
        no_target_count: *count
        long_stall_count: *count
        long_stall_volume_ids: {type: array, items: {type: string}, description: The 1000 longest in order}
        reporting_node_count: *count
        remaining_bytes: *count
        settings: {$ref: "#/components/schemas/RecoverySettings"}
        prioritized_volume_ids: {type: array, items: {$ref: "#/components/schemas/VolumeId"}}
        servers: {type: array, items: {$ref: "#/components/schemas/ServerCondition"}}
        entries: {type: array, items: {$ref: "#/components/schemas/RecoveryEntry"}}
    RecoverySettings:
      type: object
      additionalProperties: false
      properties:
        is_paused: {type: boolean, description: Stops all copying and keeps the budget}
        is_rebalancing_enabled: {type: boolean}
        is_standby_enabled: {type: boolean}
        standby_threshold_bytes:
          description: The stored bytes from which a volume gets a standby. With 0, any data suffices
          type: integer
          minimum: 0
        overcommit_ratio:
          description: The multiple of a disk's capacity that may be provisioned. It takes effect at feature level 4
          type: number
          minimum: 1
          maximum: 20
        server_cap:
          description: The fraction of a server's bandwidth that copies may use
          type: number
          exclusiveMinimum: 0
          maximum: 1
    StandbyMode:
      description: >
        Whether the volume has a lagging third copy: in unused space while that saves more stall than
        another volume's would, always and counted against the quota, or never.
      enum: [auto, reserved, "off"]
      default: auto
    StopForecast:
      description: The counts are of pairs. A pair is a volume, or one segment of a volume.
      type: object
      additionalProperties: false
      required: [zone, servers, may_stop, expected_stall_seconds, pair_count, written_count,
                 long_stall_count, no_target_count, unavailable_count, unavailable_volume_ids]
      properties:
        zone: {type: string}
        servers: {type: array, items: {type: string}}
        absent_servers:
          description: The other servers that count as stopped, because they are down or in maintenance
          type: array
          items: {type: string}
        may_stop: {type: boolean, description: Whether the last three counts are 0 and both lists of ids are empty}
        expected_stall_seconds:
          description: The longest write stall. Null if some pair would wait for the servers' return
          type: [number, "null"]
        pair_count: *count
        written_count: {type: integer, description: Written in the last 30 minutes}
        full_copy_count: {type: integer, description: Written pairs without a standby that would wait for a whole copy}
        remaining_fill: {type: number, description: Two copies of all stored data over the capacity of the remaining servers. 0 if none remains}
        long_stall_count: {type: integer, description: Written pairs that would stall over 30 s}
        no_target_count: {type: integer, description: Written pairs that could not be copied}
        unavailable_count: {type: integer, description: Pairs that would have no live copy}
        unavailable_volume_ids: {type: array, items: {type: string}, description: At most 1000}
        last_snapshot_volume_ids:
          description: At most 1000 volumes with a snapshot that would have no live copy
          type: array
          items: {type: string}
    ServerMode: {enum: [in_service, maintenance, draining]}
    ServerCondition:
      description: >
        A server that is not plainly in service. A drain is complete at 0 replicas, and maintenance
        can begin at 0 primaries.
      type: object
      additionalProperties: false
      required: [name, mode, is_reporting, is_slow, is_flapping, replica_count, primary_count,
                 written_replica_count, is_prepared, stored_bytes]
      properties:
        name: {type: string}
        mode: {$ref: "#/components/schemas/ServerMode"}
        is_reporting: {type: boolean}
        is_slow: {type: boolean}
        is_flapping: {type: boolean}
        is_prepared: {type: boolean}
        written_replica_count: *count
        replica_count: *count
        primary_count: *count
        stored_bytes: *count
    KeptCopies:
      description: Complete copies that serve no client, the newest first. A stopped server's may be missing.
      type: array
      items:
        type: object
        additionalProperties: false
        required: [server, is_up, reason, member_epoch, last_sequence, size_bytes]
        properties:
          server: {type: string}
          is_up: {type: boolean}
          segment: {type: integer, description: An index into the volume's `segments`}
          reason: {enum: [unconfirmed, later_writes, other_history, missing_blocks, untrusted_member, snapshots_only, standby]}
          member_epoch: {type: integer, description: The last epoch in which the server was a member}
          is_set_aside: {type: boolean, description: "It can be exported or discarded, but not promoted"}
          hidden_copy_count: {type: integer, description: The further copies that the server has set aside. The next is listed once this one is gone}
          last_sequence: {type: integer, description: The sequence number of the copy's last write}
          size_bytes: *count
          is_compared: {type: [boolean, "null"], description: "Of a standby. If false, it may have data that was zeroed, because it has not been compared with a member"}
          current_at: {type: [string, "null"], format: date-time, description: "Of a standby, which has every write that had been acknowledged by then"}
    Explanation:
      type: object
      additionalProperties: false
      required: [volume, is_last_detach_forced, kept_copies, recovery, recovery_error]
      properties:
        volume: {$ref: "#/components/schemas/Volume"}
        expected_stall_seconds:
          type: [number, "null"]
          description: >
            The write stall if one of the volume's servers failed now. Null if the volume is degraded,
            has no target, may not be copied, or if placement does not answer.
        standby_server: {type: [string, "null"], description: "Of a segmented volume, its first segment's"}
        standby_status:
          description: Of the standby on `standby_server`
          type: [object, "null"]
          properties:
            state: {type: string, enum: [current, lagging, catching_up]}
            missing_bytes: {type: integer}
            is_consistent: {type: boolean, description: It holds the volume as a crash could have left it}
        violates_spread_group:
          description: Whether the volume has to leave a server that it shares within its spread group
          type: [boolean, "null"]
        is_last_detach_forced:
          type: boolean
          description: If so, and the volume has been degraded since, its reads may wait too
        kept_copies: {$ref: "#/components/schemas/KeptCopies"}
        absent_former_members:
          type: array
          items: {type: string}
          description: Servers that are down and may hold the last copy of a bad block. Reads of such a block wait for them
        may_have_unknown_former_member:
          type: boolean
          description: If so, reads of a bad block wait for a server that a rebuild may lack, until the rebuild is accepted
        recovery:
          description: Null if the volume is not in the queue, or with `recovery_error`
          oneOf: [{$ref: "#/components/schemas/RecoveryEntry"}, {type: "null"}]
        recovery_error: {oneOf: [{$ref: "#/components/schemas/Error"}, {type: "null"}]}
        key_service_error:
          description: For an encrypted volume, why this API instance could not use the key service for its last call
          oneOf: [{$ref: "#/components/schemas/Error"}, {type: "null"}]
    Server:
      description: The figures are sums over the server's shards.
      type: object
      additionalProperties: false
      required: [name, rack, address, is_up, shard_count, up_shard_count, incarnation,
                 capacity_bytes, provisioned_bytes, bandwidth_bytes_per_second, primary_count,
                 mirror_count, retention_reason]
      properties:
        name: {type: string}
        rack: {type: string}
        domain: {type: [string, "null"], description: The failure domain}
        address: {type: string}
        is_up: {type: boolean, description: Whether all of its shards are up}
        is_resigning: {type: boolean, description: "It is stopping, or its disk is slow or hung"}
        shard_count: *count
        up_shard_count: *count
        incarnation: {type: integer, description: Changes when the server or one of its disks starts}
        shard_run_ids:
          description: One for each shard that is up. A restart of the server replaces all of them.
          type: array
          items: {type: string}
        version: {type: [string, "null"], description: Null for a server of feature level 1}
        feature_level: {type: integer, description: The highest that the server's program supports}
        capacity_bytes: *count
        provisioned_bytes: *count
        stored_bytes: *stored_bytes
        bandwidth_bytes_per_second: *count
        primary_count: *count
        mirror_count: *count
        retention_reason:
          description: Why the disk may hold needed data besides those replicas. A drain waits for null
          type: [string, "null"]
    ZoneSummary:
      type: object
      additionalProperties: false
      required: [server_count, up_server_count, capacity_bytes, provisioned_bytes, healthy_count,
                 degraded_count, unavailable_count, feature_level, notices]
      properties:
        server_count: *count
        up_server_count: *count
        capacity_bytes: *count
        provisioned_bytes: *count
        stored_bytes: *stored_bytes
        healthy_count: *count
        degraded_count: *count
        unavailable_count: *count
        stalled_count: *count
        degraded_snapshot_volume_count:
          type: integer
          description: Volumes with a snapshot that one member holds and the other has yet to fetch
        unavailable_snapshot_volume_count:
          type: integer
          description: Volumes with a snapshot that a member lacks and no running member holds intact
        feature_level: *count
        revision: {type: [string, "null"], description: Null while the controller is not upgraded}
        notices: {type: array, items: {type: string}, description: What waits for an operator}
    ServerList:
      type: object
      additionalProperties: false
      required: [zone, summary, servers]
      properties:
        zone: {type: string}
        summary: {$ref: "#/components/schemas/ZoneSummary"}
        servers: {type: array, items: {$ref: "#/components/schemas/Server"}}
    RegionStatus:
      type: object
      additionalProperties: false
      required: [zones]
      properties:
        zones:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [zone, summary, recovery, errors]
            properties:
              zone: {type: string}
              summary: {oneOf: [{$ref: "#/components/schemas/ZoneSummary"}, {type: "null"}]}
              recovery: {oneOf: [{$ref: "#/components/schemas/RecoveryStatus"}, {type: "null"}]}
              errors: {type: array, items: {$ref: "#/components/schemas/Error"}}
    Quota:
      description: >-
        The tenant's limits in each zone. 0 means no limit. The defaults are 5,000 volumes and 32 TiB,
        and 0 for an operator. `iops` and `bytes_per_second` are the ceilings of each volume's limits.
      type: object
      additionalProperties: false
      properties:
        volume_count: *count
        size_bytes: *count
        iops: *count
        bytes_per_second: *count
    Claims:
      type: object
      additionalProperties: false
      required: [id, tenant, role, expires_at, quota]
      properties:
        id: {type: string}
        tenant: {type: string}
        role: {enum: [tenant, operator]}
        expires_at: {type: string, format: date-time}
        quota: {$ref: "#/components/schemas/Quota"}
    IssuedToken:
      type: object
      additionalProperties: false
      required: [token, claims]
      properties:
        token: {type: string}
        claims: {$ref: "#/components/schemas/Claims"}
    Revocation:
      type: object
      additionalProperties: false
      required: [id, pending_zones]
      properties:
        id: {type: string}
        pending_zones:
          description: Zones that have not stored it yet. Running API instances keep trying.
          type: array
          items: {type: string}
