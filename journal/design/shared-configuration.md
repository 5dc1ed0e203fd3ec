# One configuration for all nodes

## Problem
The pods of a StatefulSet mount one read-only Secret, but `init` wrote a directory for each node. And no node can retire a read-only `first-start` marker. If an operator forgets it and the
volumes are later lost or not mounted, all nodes format new shards, and the cluster is healthy and empty. Witnesses cannot help, because they are empty too.

## The first start

| Option | Verdict |
|---|---|
| A flag or variable that the operator removes afterward | Forgetting it is the same fault |
| A marker that is valid for an hour after `init` | Volumes are most often wrong in that first hour, and a slow installation fails |
| A command that formats each volume | A job cannot easily mount a StatefulSet's claims, and it takes 300 commands |
| A network command to waiting nodes | Needs an HTTP server and tokens before the node exists. A node that gets it late sees running peers, and joins as a lost disk. |
| **Each node copies the marker to its volume, and waits until the shared one is deleted** | Built (`FirstStartGate`). The step cannot be forgotten, because nothing serves before it, and it restarts no pod. |

Only the last was built. A marker that is deployed again is ignored by a node that has data or reaches a running peer, and by a waiting node once its shards have had leaders. If all volumes are empty too, the nodes wait, and are not healthy.
A pod that first starts after the deletion counts as a lost disk, so the manual says to wait for every pod.

A node's own directory keeps its earlier behavior, since existing installations depend on it.

## Certificates
Each node keeps its own certificate, as `node-ID.crt`. One certificate with all names would be smaller, but `add-node` would have to replace it.

## Tests
`container.test.ts` runs the release with the manifest's arguments, only the directories that the Dockerfile copies, TLS and a read-only configuration. No container engine or Kubernetes schema validator was
available. The manifest was only parsed as YAML.
