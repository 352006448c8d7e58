//! Lints the Python that `ruff.toml` does not exclude, and checks the types of all but its tests.

use anyhow::Result;
use lab_tools::python::Environment;
use lab_tools::run;

use crate::step::step;

pub(crate) fn lint() -> Result<()> {
    let linters = Environment::new("python-linters", &["ruff==0.17.9", "mypy==2.5.0"])?;
    step("ruff", linters.command("ruff").args(["check", "--no-cache"]))?;
    let files = run(linters.command("ruff").args(["check", "--show-files"]))?;
    let top = std::env::current_dir()?.display().to_string() + "/";
    let files = files.lines().filter_map(|file| file.strip_prefix(&top));
    // One at a time, since scripts in different folders may have the same name.
    for source in files.filter(|file| file.ends_with(".py") && !file.contains("/tests/")) {
        let mut mypy = linters.command("mypy");
        mypy.args(["--disallow-untyped-defs", "--ignore-missing-imports"]);
        mypy.args(["--follow-imports=silent", "--cache-dir=target/mypy", source]);
        step(&format!("mypy {source}"), &mut mypy)?;
    }
    Ok(())
}
