date_metadata_last_modified: 2027-01-06
author_notes: "Scan f727902eff93, freeze e05eedc72cb93cf5d23e2739357ca9b5623e30b6a1b9b1bfac2fca34a06287c9. 530 variants were scanned in 720 people at sites a,b,c,d,e,f. n counts the people who have a dosage."
trait_description: ["disease"]
genome_assembly: "NR"
coordinate_system: "1-based"
samples: [{"case_control_study":true,"case_count":247,"control_count":473,"sample_size":720}]
data_file_name: "logistic.ssf"
file_type: "GWAS-SSF v1.0"
data_file_md5sum: "822fbe6d04ab3182cfde6232946c5184"
analysis_software: "cofit 0.2.0"
adjusted_covariates: ["age","sex"]
is_harmonised: false
is_sorted: true
