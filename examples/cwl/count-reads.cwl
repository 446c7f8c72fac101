# Generates, sorts and compresses the reads of 12 samples, and reports a checksum of each.
cwlVersion: v1.2
class: Workflow
requirements: {ScatterFeatureRequirement: {}}
inputs:
  read_counts: {type: "int[]", default: [10, 30, 50, 100, 200, 300, 500, 1000, 2000, 3000, 5000, 20000]}
outputs:
  archives: {type: "File[]", outputSource: compress/archive}
  report: {type: File, outputSource: summarize/report}
steps:
  generate:
    scatter: read_count
    in: {read_count: read_counts}
    out: [reads]
    run:
      class: CommandLineTool
      baseCommand: seq
      inputs: {read_count: {type: int, inputBinding: {}}}
      outputs: {reads: stdout}
      stdout: sample-$(inputs.read_count).txt
  sort:
    scatter: reads
    in: {reads: generate/reads}
    out: [sorted_reads]
    run:
      class: CommandLineTool
      baseCommand: sort
      inputs: {reads: {type: File, inputBinding: {}}}
      outputs: {sorted_reads: stdout}
      stdout: $(inputs.reads.nameroot).sorted
  compress:
    scatter: reads
    in: {reads: sort/sorted_reads}
    out: [archive]
    run:
      class: CommandLineTool
      baseCommand: [gzip, --stdout]
      inputs: {reads: {type: File, inputBinding: {}}}
      outputs: {archive: stdout}
      stdout: $(inputs.reads.basename).gz
  summarize:
    in: {archives: compress/archive}
    out: [report]
    run:
      class: CommandLineTool
      baseCommand: sha256sum
      inputs: {archives: {type: "File[]", inputBinding: {}}}
      outputs: {report: stdout}
      stdout: report.txt
