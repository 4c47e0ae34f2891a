"""The nodes' metrics pages."""

import json
import urllib.request

from local_cluster import LocalCluster

LABEL_VALUE = 'a"} 1\n\\ü'


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as page:
        return page.read().decode()


def list_metrics_addresses(cluster):
    return [entry["targets"][0] for entry in cluster.run_json("config", "targets")]


def create_monitored_cluster(directory):
    cluster = LocalCluster(directory)
    text = cluster.cluster_file.read_text().replace("\nnames", "\nmetrics_port = 9400\nnames")
    cluster.cluster_file.write_text(text.replace('"a"', json.dumps(LABEL_VALUE)))
    return cluster
