apiVersion: v2
name: surety
description: Surety's nodes and workers. docs/guides/deployment.md has the steps.
version: 0.5.0
appVersion: 0.5.0
