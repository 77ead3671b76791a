"""An export that the command accepts without a message must give the same values when its bytes are renamed again.

It has semicolons and decimal commas with up to 3 decimals. The control declares decimal_separator.
"""

import random

from single_site import SingleSite

from harness.scenario import log_message, run_on_federation


def check_values(federation, is_control):
    generator = random.Random(1)
    text = "mrn;ward;creatinine;readmitted\n" + "".join(
        f"{1 + row};ward{row % 5};{str(round(generator.uniform(0.5, 4), 3)).replace('.', ',')};{row % 2}\n"
        for row in range(3000)
    )
    federation.create_site(text)
    if is_control:
        (federation.site_directory / "records.toml").write_text('decimal_separator = ","\n')
    result = federation.run_command("records", "import", federation.site_directory)
    log_message(f"records import exited with {result.returncode}; stderr: {result.stderr!r}")
    expected = [row["creatinine"] for row in federation.read_rows()]
    federation.start_site()
    federation.rename_export(text)
    actual = [row["creatinine"] for row in federation.read_rows()]
    log_message(federation.read_manifest()["warnings"])
    return actual == expected, f"missing values of 3000: {expected.count('')} by command, {actual.count('')} by rename"


run_on_federation(SingleSite, check_values)
