"""Expressions, `--keep-if` and withdrawals, computed with pandas and scipy.

    compare(Derived(Data("DATA"), scan, keep_if=["age<50"]), scan, "results.tsv")

A scan with `rint` must say `site_intercepts=True`, which cofit would imply.
"""

import copy
import re

import numpy as np
import pandas as pd
from scipy import stats

NAME = re.compile(r"\b(?!rint\(|log\()[A-Za-z_]\w*")


def Derived(data, scan, keep_if=(), withdrawn=()):
    """`data`, with a column for each of the scan's expressions and no trait for those left out."""
    derived = copy.copy(data)
    derived.sites = {
        name: _Site(site, scan, keep_if, withdrawn) for name, site in data.sites.items()
    }
    return derived


class _Site:
    def __init__(self, site, scan, keep_if, withdrawn):
        self._site, self._trait = site, scan.pheno
        self._kept = pd.Series(~np.isin(site.people, list(withdrawn)), site.people)
        stratum = getattr(scan, "stratum", None)
        for condition in [*keep_if, *([stratum] if stratum else [])]:
            self._kept &= self._meets(condition)
        own = [*getattr(scan, "site_covar", ()), *getattr(scan, "site_cat_covar", ())]
        needed = [scan.pheno, *scan.covar, *getattr(scan, "cat_covar", ())]
        needed += [text for text in own if self.has(text)]
        complete = [self._evaluate(text, lambda x: x).notna() for text in needed]
        self._analysed = self._kept & pd.concat(complete, axis=1).all(axis=1)

    def __getattr__(self, name):
        return getattr(self._site, name)

    def has(self, text):
        return all(self._site.has(name) for name in NAME.findall(text))

    def phenotypes(self, texts):
        table = pd.DataFrame({text: self._evaluate(text, self._rint) for text in texts})
        if self._trait in table:
            table[self._trait] = table[self._trait].where(self._kept)
        return table

    def _meets(self, condition):
        name, operator, value = re.fullmatch(r"(\w+)([=!<>]+)(.+)", condition).groups()
        column = self._site.phenotypes([name])[name]
        value = float(value) if pd.api.types.is_numeric_dtype(column) else value
        method = {"=": "eq", "!=": "ne", "<": "lt", "<=": "le", ">": "gt", ">=": "ge"}[operator]
        return getattr(column, method)(value) & column.notna()

    def _evaluate(self, text, rint):
        """Python reads the expression, so that its grammar is not cofit's."""
        inputs = self._site.phenotypes(list(dict.fromkeys(NAME.findall(text))))
        functions = {"rint": rint, "log": lambda x: np.log(x.where(x > 0))}
        return eval(text.replace("^", "**"), functions, dict(inputs.items()))

    def _rint(self, values):
        ranks = values.where(self._analysed).rank(method="average")
        return pd.Series(stats.norm.ppf((ranks - 0.5) / ranks.count()), values.index)
