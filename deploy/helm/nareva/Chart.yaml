apiVersion: v2
name: nareva
description: The national replicas, regional replicas and key holders that one institution runs
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.25.0-0"
