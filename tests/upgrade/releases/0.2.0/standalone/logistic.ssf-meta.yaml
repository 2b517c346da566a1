date_metadata_last_modified: 2027-01-06
author_notes: "Scan f8a888994b6b, freeze 19e21234ee14e5a170b53588500af45fb6f0417a71ec139e85ac8966302d5805. 530 variants were scanned in 720 people at sites a,b,c,d,e,f. n counts the people who have a dosage."
trait_description: ["disease"]
genome_assembly: "NR"
coordinate_system: "1-based"
samples: [{"case_control_study":true,"case_count":247,"control_count":473,"sample_size":720}]
data_file_name: "logistic.ssf"
file_type: "GWAS-SSF v1.0"
data_file_md5sum: "ec11f5af2b812a9cbe033a353316ad90"
analysis_software: "cofit 0.2.0"
adjusted_covariates: ["age","sex"]
is_harmonised: false
is_sorted: true
