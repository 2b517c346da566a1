//! The advice that an error message gives when a file's genotypes are unphased.

use std::path::Path;

use cofit_core::durable::folder_of;

/// Explains how to phase the file locally, without a reference panel. The last line is a shell
/// command.
pub(crate) fn phasing_advice(path: &Path) -> String {
    let text = path.to_string_lossy();
    let is_plain = text.chars().all(|c| c.is_ascii_alphanumeric() || "/._-+".contains(c));
    let stem = [".vcf.gz", ".vcf"].iter().find_map(|ending| text.strip_suffix(ending));
    let (command, out) = match stem.filter(|_| is_plain) {
        Some(stem) => {
            (format!("beagle gt={text} out={stem}.phased"), format!("{stem}.phased.vcf.gz").into())
        }
        // Beagle cannot read BCF, and Debian's wrapper script splits file names at spaces.
        None => {
            let folder = folder_of(path);
            let [copy, source, quoted] = [&folder.join("to-phase.vcf.gz"), path, folder].map(quote);
            let copying = format!("bcftools view -Oz -o {copy} {source}");
            (
                format!(
                    "{copying} && (cd {quoted} && beagle gt=to-phase.vcf.gz out=beagle.phased)"
                ),
                folder.join("beagle.phased.vcf.gz"),
            )
        }
    };
    format!(
        "Phase them on your own machine with Beagle (Debian: `apt install beagle`). Add `map=FILE`, with a genetic map in \
         PLINK's form, if you have one. Beagle fills in missing calls, so first remove the markers that many people or a \
         whole batch lack. Beagle stops if a person is haploid in only a part of the file, so if males are haploid on X, first \
         replace the file by what `bcftools +fixploidy FILE -Oz -- -f 2` writes. Run the command below, and use {}, which this writes:\n    {command}",
        out.display()
    )
}

fn quote(path: &Path) -> String {
    format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"))
}
