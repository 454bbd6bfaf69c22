openapi: 3.0.3
info:
  title: fedpool
  version: "1"
  description: >-
    Administration of a fedpool cluster. Every request may be repeated after a timeout or status 503. A successful change of
    a pool, volume or credential has the header Fedpool-Warning if fewer racks than the pool's copies have stored it.
security:
  - bearerToken: []
paths:
  /api/v1/cluster:
    get:
      operationId: getCluster
      summary: Get the totals, racks and pools. A page has some of the pools, with all totals and racks.
      parameters:
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/after"}
        - name: summary
          in: query
          description: Omit the members, standbys, voters, volumes and counters of each pool.
          schema: {type: boolean}
      responses:
        "200":
          description: Success.
          headers: {Age: {$ref: "#/components/headers/Age"}, Link: {$ref: "#/components/headers/Link"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: initializeCluster
      summary: Initialize the cluster.
      responses:
        "200": {$ref: "#/components/responses/Creation"}
        "201": {$ref: "#/components/responses/Creation"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/confirmation:
    put:
      operationId: confirmRunningServers
      summary: Assert that the disk of no running server was restored from a copy.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/recovery:
    parameters: [{$ref: "#/components/parameters/recoveredPool"}]
    get:
      operationId: planRecovery
      summary: Plan the recovery of what cannot continue without removed servers or old disks. Changes nothing.
      responses:
        "200": {$ref: "#/components/responses/RecoveryPlan"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/recovery/{plan_id}:
    parameters:
      - {name: plan_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
      - {$ref: "#/components/parameters/recoveredPool"}
    post:
      operationId: confirmRecovery
      summary: Fence the lost servers of a plan, and rebuild from all others. Cannot be undone; can be repeated.
      responses:
        "200": {$ref: "#/components/responses/RecoveryPlan"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/servers:
    get:
      operationId: listServers
      parameters: [{$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/after"}]
      summary: List the servers.
      responses:
        "200":
          description: Success.
          headers: {Age: {$ref: "#/components/headers/Age"}, Link: {$ref: "#/components/headers/Link"}}
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Server"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/servers/{server}:
    parameters: [{$ref: "#/components/parameters/server"}]
    get:
      operationId: getServer
      summary: Get a server by its name or ID.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Server"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeServer
      summary: Replace the replicas and votes of a server for good. Changes no quorum. Refuses one that runs and is not drained.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/servers/{server}/confirmation:
    parameters: [{$ref: "#/components/parameters/server"}]
    put:
      operationId: confirmServer
      summary: Assert that the disk of a running server was not restored from a copy.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/servers/{server}/drain:
    parameters: [{$ref: "#/components/parameters/server"}]
    get:
      operationId: getDrain
      summary: Get the progress of a drain.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Drain"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: startDrain
      summary: Start moving all data off a server.
      parameters: [{$ref: "#/components/parameters/dryRun"}]
      responses:
        "200": {$ref: "#/components/responses/DrainAssessment"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelDrain
      summary: Cancel a drain.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/servers/{server}/maintenance:
    parameters: [{$ref: "#/components/parameters/server"}]
    put:
      operationId: startServerMaintenance
      summary: Let a server stop without a rebuild of its data. Refused if a pool would lose reads or writes.
      parameters: [{$ref: "#/components/parameters/dryRun"}, {$ref: "#/components/parameters/force"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceCheck"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelServerMaintenance
      summary: End the maintenance now.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/racks/{rack}/maintenance:
    parameters: [{$ref: "#/components/parameters/rack"}]
    put:
      operationId: startRackMaintenance
      summary: Let a rack stop without a rebuild of its data. Refused if a pool would lose reads or writes.
      parameters: [{$ref: "#/components/parameters/dryRun"}, {$ref: "#/components/parameters/force"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceCheck"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelRackMaintenance
      summary: End the maintenance now.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/racks/{rack}/drain:
    parameters: [{$ref: "#/components/parameters/rack"}]
    put:
      operationId: startRackDrain
      summary: Start moving all data off the running servers of a rack.
      parameters: [{$ref: "#/components/parameters/dryRun"}]
      responses:
        "200": {$ref: "#/components/responses/DrainAssessment"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelRackDrain
      summary: Cancel their drains.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/racks/{rack}:
    parameters: [{$ref: "#/components/parameters/rack"}]
    delete:
      operationId: removeRack
      summary: Remove every server of a rack, or none if one of them runs and is not drained.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/hosts/{host}/maintenance:
    parameters: [{$ref: "#/components/parameters/host"}]
    put:
      operationId: startHostMaintenance
      summary: Let a host stop without a rebuild of its data. Refused if a pool would lose reads or writes.
      parameters: [{$ref: "#/components/parameters/dryRun"}, {$ref: "#/components/parameters/force"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Maintenance"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/MaintenanceCheck"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelHostMaintenance
      summary: End the maintenance now.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/hosts/{host}/drain:
    parameters: [{$ref: "#/components/parameters/host"}]
    put:
      operationId: startHostDrain
      summary: Start moving all data off the running servers of a host.
      parameters: [{$ref: "#/components/parameters/dryRun"}]
      responses:
        "200": {$ref: "#/components/responses/DrainAssessment"}
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelHostDrain
      summary: Cancel their drains.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/hosts/{host}:
    parameters: [{$ref: "#/components/parameters/host"}]
    delete:
      operationId: removeHost
      summary: Remove every server of a host, or none if one of them runs and is not drained.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools:
    get:
      operationId: listPools
      parameters: [{$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/after"}]
      summary: List the pools.
      responses:
        "200":
          description: Success. The header Fedpool-Warning corresponds to is_pool_list_outdated of the cluster.
          headers: {Age: {$ref: "#/components/headers/Age"}, Link: {$ref: "#/components/headers/Link"}}
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Pool"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: getPool
      summary: Get a pool.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pool"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createPool
      summary: Create a pool, and return once its grants are held.
      parameters:
        - {name: dry_run, in: query, description: Only check whether the target fits., schema: {type: boolean}}
        - name: require_headroom
          in: query
          description: Refuse the pool if the fleet could then not absorb the loss of a rack.
          schema: {type: boolean}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewTarget"}}}
      responses:
        "200": {$ref: "#/components/responses/Creation"}
        "201": {$ref: "#/components/responses/Creation"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: setPoolTarget
      summary: Change some fields of the target, or labels.
      parameters:
        - name: dry_run
          in: query
          description: Only check. Fails with 409 if the servers would not grant the change; the header Fedpool-Warning may warn.
          schema: {type: boolean}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Target"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Target"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deletePool
      parameters: [{$ref: "#/components/parameters/force"}]
      summary: Delete a pool and its volumes. Refused while one is attached.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/events:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: listPoolEvents
      summary: List the recent events, oldest first.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Event"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/slo:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: getPoolSlo
      summary: Count the 10 s windows in which the pool met and missed its target.
      parameters:
        - {name: since_s, in: query, description: Seconds before now., schema: {type: integer, default: 3600}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/SloReport"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/usage:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: listVolumeUsage
      summary: List the stored bytes and the requests of each volume.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/VolumeUsage"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: listVolumes
      parameters: [{$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/after"}]
      summary: List the volumes.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Volume"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/volume"}]
    get:
      operationId: getVolume
      summary: Get a volume with its attachments.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/VolumeDetails"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createVolume
      summary: Create a volume.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewVolume"}}}
      responses:
        "200": {$ref: "#/components/responses/Creation"}
        "201": {$ref: "#/components/responses/Creation"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: resizeVolume
      summary: Change the settings of a volume, and then grow it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/VolumeChange"}}}
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVolume
      parameters:
        - {$ref: "#/components/parameters/force"}
        - name: retain_s
          in: query
          description: The volume can be restored for at least this many seconds. Without it, a retained volume is deleted for good.
          schema: {type: integer, minimum: 1, maximum: 315360000}
      summary: Delete a volume and its snapshots. Refused while it is attached, or a snapshot is held or has a clone.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/restore:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/volume"}]
    post:
      operationId: restoreVolume
      summary: Undo a deletion with retain_s. Succeeds if the volume is not deleted.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/releases/{gateway}:
    parameters:
      - {$ref: "#/components/parameters/pool"}
      - {$ref: "#/components/parameters/volume"}
      - {$ref: "#/components/parameters/gateway"}
    put:
      operationId: releaseVolume
      summary: Take an exclusive volume from a gateway, and refuse its writes. Fails with 409 if another one holds it.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelVolumeRelease
      summary: Let a released gateway claim the volume again.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/snapshots:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: listPoolSnapshots
      summary: List the snapshots of all volumes.
      responses:
        "200": {$ref: "#/components/responses/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/snapshots/{snapshot}:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/snapshot"}]
    put:
      operationId: createSnapshots
      summary: Take a snapshot of several volumes at one instant. Fails with 409 if one has a snapshot of this name.
      parameters:
        - name: volumes
          in: query
          required: true
          explode: false
          schema: {type: array, minItems: 1, maxItems: 64, items: {$ref: "#/components/schemas/Name"}}
        - {$ref: "#/components/parameters/expendable"}
      responses:
        "201": {$ref: "#/components/responses/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/snapshots:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/volume"}]
    get:
      operationId: listSnapshots
      summary: List the snapshots of a volume, oldest first.
      responses:
        "200": {$ref: "#/components/responses/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}:
    parameters:
      - {$ref: "#/components/parameters/pool"}
      - {$ref: "#/components/parameters/volume"}
      - {$ref: "#/components/parameters/snapshot"}
    get:
      operationId: getSnapshot
      summary: Get a snapshot.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: createSnapshot
      summary: Take a snapshot. Fails with 409 if the volume has one of this name.
      parameters: [{$ref: "#/components/parameters/expendable"}]
      responses:
        "201": {$ref: "#/components/responses/Snapshots"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSnapshot
      summary: Delete a snapshot. Refused while it is held.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/hold:
    parameters:
      - {$ref: "#/components/parameters/pool"}
      - {$ref: "#/components/parameters/volume"}
      - {$ref: "#/components/parameters/snapshot"}
    put:
      operationId: holdSnapshot
      summary: Prevent the expiry of a snapshot, and the deletion of it, its volume and its pool.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseSnapshot
      summary: End the hold.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/clones/{clone}:
    parameters:
      - {$ref: "#/components/parameters/pool"}
      - {$ref: "#/components/parameters/volume"}
      - {$ref: "#/components/parameters/snapshot"}
      - {name: clone, in: path, required: true, description: Name of the new volume., schema: {type: string}}
    put:
      operationId: cloneVolume
      summary: Create a volume with the contents of a snapshot, and by default its size. Copies no data within a pool.
      parameters:
        - name: pool
          in: query
          description: The pool of the new volume, if it is another one. The clone is then flattened at once. Refused to the token of a pool.
          schema: {type: string}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/VolumeChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Creation"}
        "201": {$ref: "#/components/responses/Creation"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/snapshots/{snapshot}/rollback:
    parameters:
      - {$ref: "#/components/parameters/pool"}
      - {$ref: "#/components/parameters/volume"}
      - {$ref: "#/components/parameters/snapshot"}
    post:
      operationId: rollBackVolume
      summary: >-
        Start to give a detached volume the contents of the snapshot, and wait up to 5 s for the end. Poll the volume's
        rollback field afterwards, because a repetition after the end starts another rollback.
      parameters: [{name: discard_newer, in: query, description: Delete the newer snapshots., schema: {type: boolean}}]
      responses:
        "200":
          description: The rollback has started.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: abortRollback
      summary: End a rollback that cannot finish. Each block then has its old or its restored contents. One that has ended stays as it is.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rollback"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/volumes/{volume}/flatten:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/volume"}]
    put:
      operationId: flattenVolume
      summary: Start to copy what a clone reads from its source. The volume's source_state shows the end.
      responses:
        "204": {description: Started or complete.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/credentials:
    parameters: [{$ref: "#/components/parameters/pool"}]
    get:
      operationId: listCredentials
      summary: List the labels of the credentials.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Strings"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/pools/{pool}/credentials/{label}:
    parameters: [{$ref: "#/components/parameters/pool"}, {$ref: "#/components/parameters/label"}]
    put:
      operationId: issueCredential
      summary: Issue a TLS pre-shared key for NBD, or return the existing one.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Credential"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeCredential
      summary: Revoke a credential and disconnect its clients.
      responses:
        "204": {description: Done.}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keys:
    get:
      operationId: listKeys
      summary: List the keys of this gateway's --key-command. Fails with 409 if it has none.
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keys/prune:
    post:
      operationId: pruneKeys
      summary: Destroy the keys of deleted volumes now, and list all keys.
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gateways:
    get:
      operationId: listGateways
      summary: List the gateways that have run in the last 30 s. Asks every running server.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Gateway"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gateways/{gateway}/credential:
    parameters: [{$ref: "#/components/parameters/gateway"}]
    put:
      operationId: issueGatewayCredential
      summary: Get a secret file that permits block I/O and queries only. Readmits a revoked name.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayCredential"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeGateway
      summary: Disconnect a gateway from every server, and invalidate its credentials.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/GatewayRevocation"}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/gateway/stages:
    get:
      operationId: getGatewayStages
      summary: Get the time that the requests of this gateway have spent in each stage since its start. Asks no server.
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PoolStages"}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics/gateway:
    get:
      operationId: getGatewayMetrics
      summary: Get the metrics of this gateway. Asks no server.
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getClusterMetrics
      summary: Get the metrics of the racks and pools.
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        default: {$ref: "#/components/responses/Error"}
  /metrics/servers:
    get:
      operationId: getServerMetrics
      summary: Get the metrics of each server.
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: >-
        From `fedpool secret token`. The token from `--read-only` permits only GET. The token from `--pool POOL` permits
        only the paths `usage`, `volumes` and `snapshots` under /api/v1/pools/POOL, and none in a later pool of that name.
  parameters:
    server: {name: server, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    pool: {name: pool, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    volume: {name: volume, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    snapshot: {name: snapshot, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    expendable: {name: expendable, in: query, description: Let the snapshot expire if space is short., schema: {type: boolean}}
    gateway: {name: gateway, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    host: {name: host, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    rack: {name: rack, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    dryRun: {name: dry_run, in: query, description: Only check., schema: {type: boolean}}
    force: {name: force, in: query, description: Proceed even if that interrupts tenants., schema: {type: boolean}}
    limit:
      name: limit
      in: query
      description: The page size. If more follow, the Link header has the URL of the next page.
      schema: {type: integer, minimum: 1}
    after: {name: after, in: query, description: List only later names., schema: {$ref: "#/components/schemas/Name"}}
    label: {name: label, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    recoveredPool:
      name: pool
      in: query
      description: Limit the plan to this pool and the directory.
      schema: {$ref: "#/components/schemas/Name"}
  headers:
    Age: {description: Whole seconds since the gateway asked the cluster for these values., schema: {type: integer}}
    Link: {description: "The next page, if there is one, with rel=next.", schema: {type: string}}
  responses:
    Keys:
      description: Success.
      content:
        application/json:
          schema:
            type: array
            items:
              type: object
              required: [id, state, pool, reason]
              properties:
                id: {type: string, description: "The ID in the export name of the volume."}
                state: {type: string, enum: [in_use, leftover, destroyed, unknown], description: "The volume of a leftover is deleted."}
                pool: {type: string, nullable: true}
                reason: {type: string, nullable: true, description: "Why the state is unknown, or a leftover was not destroyed."}
    DrainAssessment:
      description: The result of a dry run.
      content: {application/json: {schema: {$ref: "#/components/schemas/DrainAssessment"}}}
    RecoveryPlan:
      description: Success.
      content: {application/json: {schema: {$ref: "#/components/schemas/RecoveryPlan"}}}
    Creation:
      description: 201 if the object was created; 200 if it exists with the same parameters, or a dry run found room.
      content: {application/json: {schema: {$ref: "#/components/schemas/Creation"}}}
    Snapshots:
      description: Success.
      content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}}}
    Metrics:
      description: Prometheus text exposition.
      headers: {Age: {$ref: "#/components/headers/Age"}}
      content: {text/plain: {schema: {type: string}}}
    Error:
      description: >-
        400 invalid request, 401 wrong token, 403 read-only token, 404 no such object, 409 conflict or shortfall,
        503 outcome unknown.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$"}
    Strings: {type: array, items: {type: string}}
    Counts: {type: object, additionalProperties: {type: integer, format: int64}}
    Resources:
      type: object
      required: [capacity_bytes, iops]
      properties:
        capacity_bytes: {type: integer, format: int64}
        iops: {type: integer, description: "I/O units of up to 16 KiB per second."}
    Target:
      type: object
      properties:
        capacity_bytes: {type: integer, format: int64}
        iops: {type: integer}
        p99_ms: {type: number}
        copies: {type: integer, description: "1 to 5. The default of a new pool is 3."}
        write_percent: {type: integer, description: "0 to 100. The default of a new pool is 50."}
        request_bytes: {type: integer, description: "Largest usual request, 4096 to 1048576. The default of a new pool is 16384."}
        snapshot_limit_bytes:
          type: integer
          format: int64
          description: "At this use, expendable snapshots expire, or new ones are refused. Absent until it is set; the capacity is then the limit."
        encrypt: {type: boolean, description: "Only for a new pool. Gateways then need --key-command. A response omits false."}
        max_iops: {$ref: "#/components/schemas/MaxIops"}
        max_bandwidth: {$ref: "#/components/schemas/MaxBandwidth"}
        labels: {$ref: "#/components/schemas/Labels"}
    Labels:
      type: object
      description: >-
        Keys are names, and values have up to 255 bytes; at most 1 KiB together. A request changes only the keys that it
        has, and removes those whose value is null or empty. The labels of a pool are beside its target in a response.
      additionalProperties: {type: string, nullable: true}
    MaxIops: {type: integer, description: "Limit of the requests per second, of any size, over all gateways. 0 is no limit, which a response omits."}
    MaxBandwidth: {type: integer, format: int64, description: "Limit of the bytes read and written per second, over all gateways. At least 4096; 0 is no limit, which a response omits."}
    NewTarget:
      allOf: [{$ref: "#/components/schemas/Target"}, {required: [capacity_bytes, iops, p99_ms]}]
    VolumeChange:
      type: object
      properties:
        size_bytes: {type: integer, format: int64, description: "Rounded up to a multiple of 4096."}
        max_iops: {$ref: "#/components/schemas/MaxIops"}
        max_bandwidth: {$ref: "#/components/schemas/MaxBandwidth"}
        labels: {$ref: "#/components/schemas/Labels"}
        exclusive: {type: boolean, description: "Only one gateway at a time may write."}
    NewVolume:
      allOf: [{$ref: "#/components/schemas/VolumeChange"}, {required: [size_bytes]}]
    Volume:
      type: object
      required: [name, pool, volume, export, size_bytes]
      properties:
        name: {type: string, description: "POOL/VOLUME. As an NBD export name, it also matches a later volume of that name."}
        export: {type: string, description: "POOL/VOLUME/ID, the NBD export name that is never reused."}
        pool: {type: string}
        volume: {type: string}
        size_bytes: {type: integer, format: int64}
        max_iops: {$ref: "#/components/schemas/MaxIops"}
        max_bandwidth: {$ref: "#/components/schemas/MaxBandwidth"}
        labels: {$ref: "#/components/schemas/Labels"}
        rollback: {$ref: "#/components/schemas/Rollback"}
        source: {type: string, description: "Only for a clone, as is the next field: POOL/VOLUME@SNAPSHOT."}
        source_state: {type: string, enum: [linked, flattening, flattened], description: "Until it is flattened, the clone needs the source and its shards."}
        exclusive: {type: boolean, description: "Only if true, as are the next two fields."}
        holder: {type: string, nullable: true, description: "The gateway that may write."}
        released_gateways: {type: array, items: {type: string}, description: "These may not become the holder."}
        retention:
          type: object
          description: Only if the volume is deleted and can be restored.
          required: [deletion_time, remaining_s]
          properties:
            deletion_time: {type: string, format: date-time}
            remaining_s: {type: integer, description: "Decreases in steps of up to 600, and only while the pool has a manager."}
        is_blocked: {type: boolean, description: "Only in a pool's status, and only if true: the volume has blocks in a shard that serves no writes, and perhaps no reads."}
    Rollback:
      type: object
      description: The latest rollback of a volume. No client can use the volume until it is finished or aborted.
      required: [snapshot, state]
      properties:
        snapshot: {type: string}
        state: {type: string, enum: [copying, finishing, aborting, finished, aborted]}
        refused_gateways: {type: array, items: {type: string}, description: "A client of each had lost its connection. Cancel the gateway's release to admit it."}
    Snapshot:
      type: object
      required: [name, pool, volume, snapshot, export, size_bytes, time, state, is_expendable, is_held]
      properties:
        name: {type: string, description: "POOL/VOLUME@SNAPSHOT. As an NBD export name, it also matches a later snapshot of that name."}
        pool: {type: string}
        volume: {type: string}
        snapshot: {type: string}
        export: {type: string, description: "POOL/VOLUME@SNAPSHOT/ID, the NBD export name that is never reused."}
        size_bytes: {type: integer, format: int64}
        time: {type: string, format: date-time}
        state: {type: string, enum: [pending, ready, expired], description: Only a ready snapshot can be read.}
        is_expendable: {type: boolean}
        is_held: {type: boolean}
    Attachment:
      type: object
      required: [gateway, address, connection_count, report_age_ms]
      properties:
        gateway: {type: string}
        address: {type: string}
        connection_count: {type: integer}
        report_age_ms: {type: integer}
    VolumeUsage:
      description: >-
        The counts cover the successful reads and writes with data since the volume's creation, and lag by about 10 s.
        They and p99_ms are null while no manager answers.
      allOf:
        - {$ref: "#/components/schemas/Volume"}
        - required: [labels, used_bytes, read_count, write_count, read_bytes, written_bytes, p99_ms]
          properties:
            used_bytes: {type: integer, format: int64, nullable: true, description: "Stored data with that of its snapshots, counted once. Null if no replica of a shard answers."}
            read_count: {type: integer, format: int64, nullable: true}
            write_count: {type: integer, format: int64, nullable: true}
            read_bytes: {type: integer, format: int64, nullable: true}
            written_bytes: {type: integer, format: int64, nullable: true}
            p99_ms: {type: number, nullable: true, description: "Of about the last minute with traffic; 0 before the first request."}
    Gateway:
      type: object
      required: [name, host, contact_age_ms, connection_count, pools]
      properties:
        name: {type: string}
        host: {type: string, description: "The address from which it connects."}
        contact_age_ms: {type: integer, description: "Up to about 5 s for a running gateway."}
        connection_count: {type: integer, description: "Of its clients."}
        pools: {$ref: "#/components/schemas/Strings"}
    DrainAssessment:
      type: object
      required: [servers, pools, grant_count, used_bytes, shortfalls, warning]
      properties:
        servers: {$ref: "#/components/schemas/Strings"}
        pools: {$ref: "#/components/schemas/Strings"}
        grant_count: {type: integer}
        used_bytes: {type: integer, format: int64}
        shortfalls: {type: array, items: {type: string}, description: "What the other servers lack. Empty if the drain should finish."}
        warning: {type: string, nullable: true, description: "Set if no headroom for the loss of a rack would remain."}
    LateSources:
      type: array
      description: The three most frequent. Each count is a lower bound.
      items: {type: object, required: [name, count], properties: {name: {type: string}, count: {type: integer}}}
    LateRequests:
      type: array
      nullable: true
      description: Completed requests within the budget that exceeded the target, most frequent cause first.
      items:
        type: object
        required: [cause, count, servers, gateways, volumes]
        properties:
          cause: {type: string, enum: [device_queue, store, link, gateway, failover]}
          count: {type: integer, format: int64}
          servers: {$ref: "#/components/schemas/LateSources"}
          gateways: {$ref: "#/components/schemas/LateSources"}
          volumes: {$ref: "#/components/schemas/LateSources"}
    VolumeDetails:
      allOf:
        - {$ref: "#/components/schemas/VolumeUsage"}
        - required: [attachments, shard_count]
          properties:
            shard_count: {type: integer, description: Over how many shards the volume is striped.}
            attachments:
              type: array
              nullable: true
              description: Null while no manager knows them.
              items: {$ref: "#/components/schemas/Attachment"}
    StageTotals:
      type: object
      required: [request_count, stage_seconds]
      properties:
        request_count: {type: integer, format: int64}
        stage_seconds:
          type: object
          description: The sum of the latencies, divided among the stages.
          required: [gateway, budget, failover, link, server_queue, store, device]
          additionalProperties: {type: number}
    StageHistogram:
      allOf:
        - {$ref: "#/components/schemas/StageTotals"}
        - required: [buckets]
          properties:
            buckets:
              type: array
              description: The same by latency, in powers of two. Empty buckets are omitted.
              items:
                allOf:
                  - {$ref: "#/components/schemas/StageTotals"}
                  - {required: [below_ms], properties: {below_ms: {type: number, nullable: true}}}
    PoolStages:
      type: object
      required: [pool, read, write]
      properties:
        pool: {type: string}
        read: {$ref: "#/components/schemas/StageHistogram"}
        write: {$ref: "#/components/schemas/StageHistogram"}
    SloMiss:
      type: object
      required: [start, end, windows_missed, causes]
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        windows_missed: {type: integer}
        late_requests: {$ref: "#/components/schemas/LateRequests"}
        causes:
          type: array
          items:
            type: string
            enum: [latency, errors, gateway_stall, unreachable_server, slow_server, move, no_manager]
    SloReport:
      type: object
      required: [since, windows_met, windows_missed, attainment, misses]
      properties:
        since: {type: string, format: date-time, description: "Earlier than requested if a merged period spans that time."}
        windows_met: {type: integer}
        windows_missed: {type: integer}
        attainment: {type: number, nullable: true, description: "From 0 to 1. Null without traffic."}
        late_requests: {$ref: "#/components/schemas/LateRequests"}
        misses: {type: array, items: {$ref: "#/components/schemas/SloMiss"}}
    Server:
      type: object
      required: [name, rack, state, address, id, advertised, granted, used_bytes, latency_ms, scrub_percent,
        scrub_completion_time_s, release, protocol_versions]
      properties:
        name: {type: string}
        rack: {type: string}
        host: {type: string, nullable: true, description: "Null if the server has declared none."}
        state:
          type: string
          enum: [up, slow, stalled, cloned, draining, drained, maintenance, unknown, down]
          description: A silent server is unknown until a failure detector declares it down.
        disk: {type: string, enum: [normal, slow, stalled, cloned]}
        has_host_record: {type: boolean, description: "If false, a reboot of this server hides an old disk."}
        maintenance_ms: {type: integer, description: "The rest of the maintenance window, or 0."}
        address: {type: string}
        id: {type: string, description: "Identity of the disk."}
        advertised: {$ref: "#/components/schemas/Resources"}
        granted: {$ref: "#/components/schemas/Resources"}
        used_bytes: {type: integer, format: int64}
        write_cost: {type: number, description: "Granted IOPS per write of 16 KiB. A server with 1 oversells."}
        link_bytes_per_second: {type: integer, nullable: true, description: "The --link-rate of its host."}
        granted_link_bytes_per_second: {type: integer, description: "This server's part. 0 without a declared link."}
        latency_ms: {type: number}
        scrub_percent: {type: integer, description: "Progress of the running scrub pass."}
        scrub_completion_time_s: {type: integer, format: int64, nullable: true, description: "Of the last pass; Unix time."}
        release: {type: string, nullable: true, description: "Such as 0.5.0. Null if the server has not reported one."}
        protocol_versions:
          type: object
          nullable: true
          description: "Two programs can connect if their ranges overlap. Null together with release."
          required: [min, max]
          properties:
            min: {type: integer}
            max: {type: integer}
    Maintenance:
      type: object
      required: [duration_ms]
      properties:
        duration_ms: {type: number, description: "At most 24 hours."}
    MaintenanceCheck:
      type: object
      required: [effects]
      properties:
        effects: {type: array, items: {type: string}, description: "One per pool that would lose reads or writes."}
    DrainingPool:
      type: object
      required: [name, grant_count, used_bytes, blocked_reason]
      properties:
        name: {type: string}
        grant_count: {type: integer}
        used_bytes: {type: integer, format: int64}
        blocked_reason: {type: string, nullable: true}
    Drain:
      type: object
      required: [draining, drained, pools, voter_count, voter_blocked_reason]
      properties:
        draining: {type: boolean}
        drained: {type: boolean}
        pools: {type: array, items: {$ref: "#/components/schemas/DrainingPool"}}
        voter_count: {type: integer, description: "Groups in which the server still votes."}
        voter_blocked_reason: {type: string, nullable: true}
    Move:
      type: object
      required: [shard_index, sources, destinations, reason, copied_bytes, remaining_bytes, remaining_ms]
      properties:
        shard_index: {type: integer}
        sources: {$ref: "#/components/schemas/Strings"}
        destinations: {$ref: "#/components/schemas/Strings"}
        reason: {type: string}
        copied_bytes: {type: integer, format: int64}
        remaining_bytes: {type: integer, format: int64}
        remaining_ms: {type: integer, nullable: true}
    Delivered:
      type: object
      nullable: true
      required: [iops, p99_ms]
      properties:
        iops: {type: integer}
        p99_ms: {type: number, description: "0 without traffic. A request that has waited for 1 s counts with its age."}
        is_waiting: {type: boolean, description: "Requests are pending, and none has completed in the last second."}
    Pool:
      allOf: [{$ref: "#/components/schemas/PoolSummary"}, {required: [members, standbys, voters, volumes, counters]}]
    PoolSummary:
      type: object
      required: [name, state, reasons, warnings, manager, target, granted, delivered, used_bytes, shard_count,
        min_copy_count, move_count, moves]
      properties:
        name: {type: string}
        state: {type: string, enum: [healthy, degraded, unavailable]}
        reasons: {$ref: "#/components/schemas/Strings"}
        warnings: {$ref: "#/components/schemas/Strings"}
        manager:
          type: string
          nullable: true
          description: >-
            Null during an election. Then delivered, late_requests (of the last 30 s), used_bytes, min_copy_count, move_count and moves are null. If no
            voter answers, so are labels, standbys, granted, snapshots, volumes, shard_count and counters, and the rest is as last known.
        members: {$ref: "#/components/schemas/Strings"}
        standbys: {type: array, nullable: true, items: {type: string}}
        voters: {$ref: "#/components/schemas/Strings"}
        target: {$ref: "#/components/schemas/Target"}
        granted:
          type: object
          nullable: true
          required: [capacity_bytes, iops]
          additionalProperties: {type: integer, format: int64}
        labels: {type: object, nullable: true, additionalProperties: {type: string}}
        late_requests: {$ref: "#/components/schemas/LateRequests"}
        delivered: {$ref: "#/components/schemas/Delivered"}
        used_bytes: {type: integer, format: int64, nullable: true, description: "Tenant data, counted once."}
        snapshots:
          type: object
          nullable: true
          required: [count, used_bytes, granted_bytes, limit_bytes]
          properties:
            count: {type: integer}
            used_bytes: {type: integer, format: int64, nullable: true, description: "Data that only snapshots have, counted once."}
            granted_bytes: {type: integer, format: int64, description: "Granted beyond the capacity, counted once."}
            limit_bytes: {type: integer, format: int64}
        volumes: {type: array, nullable: true, items: {$ref: "#/components/schemas/Volume"}}
        shard_count: {type: integer, nullable: true}
        min_copy_count: {type: integer, nullable: true, description: "Fewest complete, reachable copies of any shard."}
        move_count: {type: integer, nullable: true, description: "Moves in progress. The field moves has the first 32."}
        moves: {type: array, nullable: true, items: {$ref: "#/components/schemas/Move"}}
        counters: {type: object, nullable: true, additionalProperties: {type: integer, format: int64}}
    Rack:
      type: object
      required: [name, server_counts, advertised, granted, used_bytes]
      properties:
        name: {type: string}
        server_counts: {$ref: "#/components/schemas/Counts"}
        maintenance_count: {type: integer, description: "Servers in a maintenance window, running or not."}
        no_host_record_count: {type: integer, description: "Running servers that cannot keep their host record."}
        advertised: {$ref: "#/components/schemas/Resources"}
        usable: {$ref: "#/components/schemas/Resources"}
        granted: {$ref: "#/components/schemas/Resources"}
        used_bytes: {type: integer, format: int64}
    RackLoss:
      type: object
      required: [rack, absorbable, shortfalls]
      properties:
        rack: {type: string}
        absorbable: {type: boolean, nullable: true, description: "Null if servers of unknown state may cause the shortfalls."}
        shortfalls: {$ref: "#/components/schemas/Strings"}
    Cluster:
      type: object
      required: [server_counts, advertised, granted, used_bytes, pool_counts, largest_rack_loss, racks, pools]
      properties:
        state:
          type: string
          enum: [healthy, degraded, unavailable]
          description: The worst state of a pool, and at best degraded while a server is down, unknown or on a faulty disk.
        server_counts: {$ref: "#/components/schemas/Counts"}
        maintenance_count: {type: integer, description: "Servers in a maintenance window, running or not."}
        no_host_record_count: {type: integer, description: "Running servers that cannot keep their host record."}
        advertised: {$ref: "#/components/schemas/Resources"}
        usable: {$ref: "#/components/schemas/Resources"}
        granted: {$ref: "#/components/schemas/Resources"}
        used_bytes: {type: integer, format: int64}
        sold_iops:
          type: object
          description: "What the granted targets of the pools cost."
          properties:
            nominal: {type: integer, description: "At a write cost of 1."}
            "true": {type: integer, description: "At the bound of the store."}
        pool_counts: {$ref: "#/components/schemas/Counts"}
        largest_rack_loss: {$ref: "#/components/schemas/RackLoss"}
        racks: {type: array, items: {$ref: "#/components/schemas/Rack"}}
        is_pool_list_outdated:
          type: boolean
          description: The directory does not answer, so the pools are those that it listed last.
        pools:
          type: array
          description: Without summary=true, each element is a Pool.
          items: {$ref: "#/components/schemas/PoolSummary"}
    ServerRefs:
      type: array
      items:
        type: object
        required: [name, rack, id]
        properties: {name: {type: string}, rack: {type: string}, id: {type: string}}
    GroupRecovery:
      type: object
      nullable: true
      required: [action, lost_voters, remaining_voters]
      properties:
        action: {enum: [rebuild, recreate, merge_layout, unregister]}
        lost_voters: {$ref: "#/components/schemas/ServerRefs"}
        remaining_voters: {$ref: "#/components/schemas/ServerRefs"}
    ShardRecovery:
      type: object
      required: [index, lost_members, lost_sources, remaining_members, may_lack_writes, may_lack_known_writes]
      properties:
        index: {type: integer}
        lost_members: {$ref: "#/components/schemas/ServerRefs"}
        lost_sources: {$ref: "#/components/schemas/ServerRefs"}
        remaining_members: {$ref: "#/components/schemas/ServerRefs"}
        may_lack_writes: {type: boolean, description: The remaining members may lack acknowledged writes.}
        may_lack_known_writes: {type: boolean, description: They may even if they have missed no move and no lower copy count.}
    PoolRecovery:
      type: object
      description: The target, volumes and credentials are those that the pool has afterwards.
      required: [name, group, shards, target, volumes, credentials]
      properties:
        name: {type: string}
        group: {$ref: "#/components/schemas/GroupRecovery"}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardRecovery"}}
        target: {type: object, nullable: true, description: "A Target, or null if the pool is deleted."}
        volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
        credentials: {$ref: "#/components/schemas/Strings"}
    BlockedRecovery:
      type: object
      description: A pool, or with null the directory, that is left out until these servers answer or are removed.
      required: [pool, servers]
      properties:
        pool: {type: string, nullable: true}
        servers: {$ref: "#/components/schemas/Strings"}
    RecoveryPlan:
      type: object
      required: [plan_id, lost_servers, directory, pools, affected_pools, may_lose_unknown_pools, blocked, silent_servers, warnings]
      properties:
        plan_id: {type: string, nullable: true, description: Null if there is nothing to execute.}
        lost_servers: {$ref: "#/components/schemas/ServerRefs"}
        directory: {$ref: "#/components/schemas/GroupRecovery"}
        pools: {type: array, items: {$ref: "#/components/schemas/PoolRecovery"}}
        affected_pools:
          type: array
          description: Those that the plan leaves out, although they need a server that it fences.
          items: {$ref: "#/components/schemas/PoolRecovery"}
        may_lose_unknown_pools: {type: boolean, description: The lost servers may hold pools that no other server knows.}
        blocked: {type: array, items: {$ref: "#/components/schemas/BlockedRecovery"}}
        silent_servers: {$ref: "#/components/schemas/ServerRefs"}
        warnings: {$ref: "#/components/schemas/Strings"}
    Bid:
      type: object
      required: [server, price, won]
      properties:
        server: {type: string}
        price: {type: number}
        won: {type: boolean}
    Event:
      type: object
      required: [sequence, time, kind, message, bids]
      properties:
        sequence: {type: integer}
        time: {type: string, format: date-time}
        kind: {type: string}
        message: {type: string}
        bids: {type: array, items: {$ref: "#/components/schemas/Bid"}}
    Credential:
      type: object
      required: [identity, key]
      properties:
        identity: {type: string, description: "The TLS user name, POOL+LABEL."}
        key: {type: string, description: "Hexadecimal."}
    GatewayCredential:
      type: object
      required: [credential]
      properties:
        credential: {type: string, description: "The contents of the gateway's secret file."}
    GatewayRevocation:
      type: object
      required: [closed_link_count, silent_servers]
      properties:
        closed_link_count: {type: integer}
        silent_servers: {$ref: "#/components/schemas/Strings"}
    Creation:
      type: object
      required: [outcome]
      properties:
        outcome: {type: string, enum: [created, already_exists, would_fit]}
        fitting_count: {type: integer, description: "After a dry run, an estimate of how many such pools fit."}
        fitting_count_with_headroom: {type: integer, description: "How many of those leave headroom for the loss of a rack."}
        warning: {type: string, description: "Present if the pool leaves no headroom for the loss of a rack."}
    ErrorDetails:
      type: object
      required: [code, message]
      properties:
        code: {type: string, example: resource_exhausted}
        message: {type: string}
    Error:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ErrorDetails"}
