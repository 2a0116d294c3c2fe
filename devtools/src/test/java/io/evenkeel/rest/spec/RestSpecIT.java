package io.evenkeel.rest.spec;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.rest.spec.Verdict.Kind;
import io.evenkeel.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** OpenSearch's own REST tests, for the endpoints that Evenkeel has, against a real cluster. */
class RestSpecIT {
  private static final Path PASSING = Path.of("devtools/src/test/resources/rest-spec-passing.txt");
  private static final List<String> SUITES =
      List.of(
          "info",
          "ping",
          "index",
          "create",
          "get",
          "get_source",
          "exists",
          "delete",
          "update",
          "bulk",
          "mget",
          "count",
          "search",
          "search.aggregation",
          "search.highlight",
          "msearch",
          "explain",
          "suggest",
          "indices.validate_query",
          "scroll",
          "tasks.list",
          "tasks.get",
          "tasks.cancel",
          "indices.create",
          "indices.delete",
          "indices.exists",
          "indices.get",
          "indices.get_mapping",
          "indices.put_mapping",
          "indices.get_settings",
          "indices.put_settings",
          "indices.put_alias",
          "indices.get_alias",
          "indices.exists_alias",
          "indices.delete_alias",
          "indices.update_aliases",
          "indices.refresh",
          "indices.analyze",
          "cluster.health",
          "cat.aliases",
          "cat.count",
          "cat.health",
          "cat.indices",
          "cat.nodes",
          "cat.shards");

  @Test
  void everyTestThatPassedStillPasses() throws IOException {
    List<String> passing = Files.readAllLines(PASSING);

    Map<SpecFiles.Case, Verdict> verdicts = run(passing::contains);

    assertThat(verdicts).hasSameSizeAs(passing).isNotEmpty();
    assertThat(lines(verdicts)).allMatch(line -> line.startsWith(Kind.PASSED.name()));
  }

  /** Writes every verdict, the table for the docs and the list of passing tests to target/. */
  @Test
  @EnabledIfSystemProperty(named = "restSpec", matches = "all")
  void surveyOfAllTests() throws IOException {
    Map<SpecFiles.Case, Verdict> verdicts = run(_ -> true);

    List<String> passing =
        verdicts.keySet().stream()
            .filter(test -> verdicts.get(test).kind() == Kind.PASSED)
            .map(SpecFiles.Case::name)
            .toList();
    Files.write(Path.of("target/rest-spec-verdicts.txt"), lines(verdicts));
    Files.write(Path.of("target/rest-spec-table.md"), table(verdicts));
    Files.write(Path.of("target").resolve(PASSING.getFileName()), passing);
    assertThat(passing).containsAll(Files.readAllLines(PASSING));
  }

  private static Map<SpecFiles.Case, Verdict> run(Predicate<String> chosen) throws IOException {
    TestCluster cluster = TestCluster.shared();
    var verdicts = new LinkedHashMap<SpecFiles.Case, Verdict>();
    try (var spec = new SpecFiles()) {
      for (String suite : SUITES) {
        for (SpecFiles.Case test : spec.cases(suite)) {
          if (chosen.test(test.name())) {
            verdicts.put(test, new Run(spec, cluster.client()).verdict(test));
            cluster.deleteIndex();
          }
        }
      }
    }
    return verdicts;
  }

  private static List<String> lines(Map<SpecFiles.Case, Verdict> verdicts) {
    var lines = new ArrayList<String>();
    verdicts.forEach(
        (test, verdict) ->
            lines.add(verdict.kind() + "\t" + test.name() + "\t" + verdict.detail()));
    return lines;
  }

  private static List<String> table(Map<SpecFiles.Case, Verdict> verdicts) {
    var rows = new ArrayList<String>();
    SUITES.forEach(
        suite -> rows.add(row("`" + suite + "`", verdicts, test -> test.suite().equals(suite))));
    rows.add(row("All", verdicts, _ -> true));
    return rows;
  }

  private static String row(
      String title, Map<SpecFiles.Case, Verdict> verdicts, Predicate<SpecFiles.Case> counted) {
    var row = new StringBuilder("| " + title + " |");
    for (Kind kind : Kind.values()) {
      row.append(' ')
          .append(
              verdicts.keySet().stream()
                  .filter(counted)
                  .filter(test -> verdicts.get(test).kind() == kind)
                  .count())
          .append(" |");
    }
    return row.toString();
  }
}
