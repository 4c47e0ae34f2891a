# A Prometheus configuration for one cluster. Beside it, put alerts.yml and the output of
#   tfb config targets > targets.json
global:
  evaluation_interval: 1s
rule_files: [alerts.yml]
alerting:
  alertmanagers:
    - static_configs:
        - targets: ['localhost:9093']  # Debian's prometheus-alertmanager.
scrape_configs:
  # A total stall fills the farm in about 20 s, so the schedulers are scraped every second.
  - job_name: tfb-schedulers
    scrape_interval: 1s
    honor_labels: true
    file_sd_configs: &targets
      - files: [targets.json]
    relabel_configs:
      - {source_labels: [role], regex: scheduler, action: keep}
  - job_name: tfb-senders
    scrape_interval: 2s
    honor_labels: true
    file_sd_configs: *targets
    relabel_configs:
      - {source_labels: [role], regex: sender, action: keep}
  - job_name: tfb-receivers
    scrape_interval: 15s
    honor_labels: true
    file_sd_configs: *targets
    relabel_configs:
      - {source_labels: [role], regex: receiver, action: keep}
