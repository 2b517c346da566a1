mod formats;
mod made_up;
mod summary;
mod tsv;
