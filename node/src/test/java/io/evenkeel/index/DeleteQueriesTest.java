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
import java.util.List;
import java.util.Map;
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

    assertThat(DeleteQueries.firstMatches(INDEX, byNewField, bringingIt)).isEqualTo(Map.of("a", 0));
  }

  private static Map<String, Integer> firstMatches(DeleteQuery... queries) {
    return DeleteQueries.firstMatches(INDEX, List.of(queries), WRITES);
  }

  private static DeleteQuery query(String query) {
    var parser = new SearchParser("jobs", Schema.parse(INDEX.definition()), new NoStatistics(), 0);
    return DeleteQueries.of(
        INDEX, parser.search(json("{'sort': '_id', 'query': " + query + "}"), Map.of()));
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
