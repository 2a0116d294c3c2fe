package io.evenkeel.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.map.IndexInfo;
import io.evenkeel.query.SearchParser;
import io.evenkeel.query.plan.NoStatistics;
import io.evenkeel.replication.Condition;
import io.evenkeel.replication.DeleteQuery;
import io.evenkeel.replication.WriteOp;
import io.evenkeel.schema.Schema;
import io.evenkeel.schema.json.StrictJson;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class DeleteQueriesTest {
  private static final byte[] DEFINITION =
      json("{'mappings': {'properties': {'title': {'type': 'text'}, 'pay': {'type': 'long'}}}}");
  private static final IndexInfo INDEX = new IndexInfo(1, "jobs", Schema.define(DEFINITION), 1, 0);
  private static final List<WriteOp> WRITES =
      List.of(
          put("a", "{'title': 'Night nurse', 'pay': 5}"),
          put("b", "{'title': 'Cook', 'pay': 5}"),
          put("c", "{'title': 'Cook', 'pay': 50}"),
          put("twice", "{'title': 'Nurse'}"),
          put("twice", "{'title': 'Cook'}"));
  private static final DeleteQuery NURSES = query("{'match': {'title': 'nurse'}}");

  @Test
  void eachIdGetsTheFirstQueryThatMatchesAnyOfItsWrites() {
    assertThat(firstMatches(NURSES, query("{'range': {'pay': {'lt': 10}}}")))
        .isEqualTo(Map.of("a", 0, "twice", 0, "b", 1));
  }

  @Test
  void aQueryThatCannotBeRunExactlyMatchesAllTheRest() {
    DeleteQuery ofAnotherMapping = new DeleteQuery(2, NURSES.plan());
    DeleteQuery unreadable = new DeleteQuery(1, new byte[] {1});
    DeleteQuery tooLong = query("{'term': {'title': '%s'}}".formatted("x".repeat(5_000)));

    assertThat(List.of(DeleteQuery.ANY, ofAnotherMapping, unreadable, tooLong))
        .map(query -> firstMatches(NURSES, query))
        .allMatch(Map.of("a", 0, "twice", 0, "b", 1, "c", 1)::equals);
  }

  @Test
  void soDoesOneThatIsOlderThanAWritesMappingThoughTheLeaderLacksThat() {
    List<DeleteQuery> byNewField = List.of(query("{'term': {'campaign': 1}}"));
    List<WriteOp> bringingIt = List.of(put("a", "{'campaign': 1}", 2));

    assertThat(DeleteQueries.firstMatches(INDEX, byNewField, bringingIt).run()).isZero();
  }

  @Test
  void onlyAClosedQueryOutlastsANewField() {
    String grown =
        Schema.parse(INDEX.definition())
            .changed()
            .withMappings(StrictJson.stored("{\"properties\": {\"x\": {\"type\": \"long\"}}}"), 2);
    var closed = new DeleteQuery(1, NURSES.plan(), true, false);

    assertThat(
            DeleteQueries.firstMatches(
                new IndexInfo(1, "jobs", grown, 2, 0), List.of(closed, NURSES), WRITES))
        .isEqualTo(new DeleteQuery.Matches(Map.of("a", 0, "twice", 0), 1));
  }

  private static Map<String, Integer> firstMatches(DeleteQuery... queries) {
    DeleteQuery.Matches matches = DeleteQueries.firstMatches(INDEX, List.of(queries), WRITES);
    return WRITES.stream()
        .map(WriteOp::id)
        .distinct()
        .filter(id -> matches.firstPossible(id) < queries.length)
        .collect(Collectors.toMap(id -> id, matches::firstPossible));
  }

  private static DeleteQuery query(String query) {
    var parser = new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), 0);
    return DeleteQueries.of(
        INDEX,
        parser.search(json("{'sort': '_id', 'query': " + query + "}"), Map.of()),
        false,
        false,
        10_000);
  }

  private static WriteOp put(String id, String source) {
    return put(id, source, 1);
  }

  private static WriteOp put(String id, String source, int mappingVersion) {
    return new WriteOp(
        WriteOp.Kind.INDEX,
        1,
        mappingVersion,
        id,
        json(source),
        new long[0],
        new byte[0],
        Condition.NONE,
        true,
        null);
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
