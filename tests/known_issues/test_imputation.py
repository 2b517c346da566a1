"""The custodian's model hides the people of its panel."""

import numpy as np
from cyvcf2 import VCF
from e2e.cluster import cofit, flags
from e2e.faulty_arrays import Record, write_vcf

from .marker import known_issue, require


@known_issue("stretches that five people share chain into one person's haplotype")
def test_the_model_does_not_give_a_haplotype_that_only_one_person_has(tmp_path):
    """Four other people share each stretch of the first person's haplotype, and each stretch
    overlaps the next. The attacker knows ten of its rare alleles, believes what is imputed, and
    asks again. Without the first person, most of its alleles are too rare to be in the model."""
    stretches, step, people = 8, 30, 200
    secret = np.random.default_rng(1).random((stretches + 1) * step) < 0.5
    panel = np.zeros((len(secret), 2 * people), np.int8)
    panel[~secret] = np.random.default_rng(2).random((np.sum(~secret), 2 * people)) < 0.001
    for n in range(stretches):
        shared = slice(n * step, (n + 2) * step)
        panel[shared, 2 + 8 * n : 10 + 8 * n : 2] = secret[shared, None]
    panel[:, 0] = secret
    assert np.sum((panel == secret[:, None]).mean(axis=0) > 0.9) == 1

    def write(name, rows):
        records = [Record("20", 1000 * (n + 1), "A", "G", row) for n, row in rows]
        return write_vcf(tmp_path / f"{name}.vcf", records, name)

    (tmp_path / "genetic.map").write_text("pos chr cM\n1 20 0\n20000001 20 20\n")
    model, out = tmp_path / "model", tmp_path / "out.vcf.gz"
    options = flags(map=tmp_path / "genetic.map", out=model)
    cofit("panel", "build", write("panel", enumerate(panel)), *options)
    believed = set(np.flatnonzero(secret)[:10])
    for _ in range(2 * stretches):
        query = write("query", [(n, np.ones(2, np.int8)) for n in sorted(believed)])
        cofit("impute", "--no-checks", *flags(model=model, target=query, out=out))
        believed |= {v.POS // 1000 - 1 for v in VCF(out) if v.format("DS")[0, 0] > 0.8}
    require(believed != set(np.flatnonzero(secret)), "every allele of the haplotype is recovered")
