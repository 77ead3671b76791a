"""The package's optional dependencies."""

import subprocess
import sys
from pathlib import Path

import nareva


def test_package_does_not_import_torch():
    code = "import sys; from nareva import *; assert 'torch' not in sys.modules"
    subprocess.run([sys.executable, "-c", code], cwd=Path(nareva.__file__).parents[1], check=True)
