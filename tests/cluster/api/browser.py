"""Headless Chromium, and the live page in it."""

import os
import re
import shutil
from contextlib import contextmanager

from cluster_harness import TIMEOUT_S, wait_until
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

OPTIONS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --no-proxy-server --disable-dev-shm-usage "
    "--window-size=1600,1100"
)


@contextmanager
def open_browser(profile_directory, extra_options=()):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.ignore_local_proxy_environment_variables()
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for option in [*OPTIONS.split(), *extra_options, f"--user-data-dir={profile_directory}"]:
        options.add_argument(option)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


class Page:
    def __init__(self, driver):
        self.driver = driver

    def list_texts(self, selector):
        """One script reads them, since the page replaces elements."""
        return self.driver.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter((element) => element.checkVisibility()).map((element) => element.textContent)",
            selector,
        )

    def wait_for_text(self, selector, pattern=""):
        wait_until(
            lambda: any(re.search(pattern, text) for text in self.list_texts(selector)), TIMEOUT_S
        )

    def wait_for_state(self, name, state):
        self.wait_for_text(f'.node[data-name="{name}"][data-state="{state}"]')

    def read_tooltip(self, name):
        cell = self.driver.find_element(By.CSS_SELECTOR, f'[data-name="{name}"]')
        ActionChains(self.driver).move_to_element(cell).perform()
        return "".join(self.list_texts("#tooltip"))

    def enter_token(self, token):
        field = self.driver.find_element(By.ID, "token")
        field.clear()
        field.send_keys(token + "\n")
