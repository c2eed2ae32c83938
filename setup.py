"""Builds the C code. ctypes loads it, and it uses nothing of Python's, so one wheel fits every version of Python."""

from glob import glob

from setuptools import Extension, setup
from setuptools.command.bdist_wheel import bdist_wheel
from setuptools.command.build_ext import build_ext


class BuildLibrary(build_ext):
    def get_ext_filename(self, fullname: str) -> str:
        # In a checkout, an older build under the name with Python's version would be found first, so replace that one.
        return super().get_ext_filename(fullname) if self.editable_mode else f"{fullname.replace('.', '/')}.so"


class WheelForAnyPython(bdist_wheel):
    def get_tag(self) -> tuple[str, str, str]:
        return "py3", "none", super().get_tag()[2]


sources, headers = (sorted(glob(f"src/shardline/native/*.{ending}")) for ending in "ch")
setup(
    ext_modules=[Extension("shardline.native._kernels", sources, depends=headers, extra_compile_args=["-O3", "-Wall"])],
    cmdclass={"build_ext": BuildLibrary, "bdist_wheel": WheelForAnyPython},
)
