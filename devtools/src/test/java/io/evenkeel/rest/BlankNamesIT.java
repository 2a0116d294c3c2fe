package io.evenkeel.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.testing.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests that a script sends when one of its variables is empty. */
class BlankNamesIT {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE | /jobs/_alias/%20 |
          DELETE | /_all/_alias/, |
          DELETE | /%20 |
          DELETE | /, |
          DELETE | /*,- |
          DELETE | /*,-live |
          PUT    | /,/_mapping | {"properties": {"pay": {"type": "long"}}}
          POST   | /,/_delete_by_query?q=nurse |
          POST   | /jobs/_delete_by_query | {"query": null}
          POST   | /jobs/_delete_by_query | {"query": {"bool": {"filter": null}}}
          POST   | /jobs/_delete_by_query?q=nurse | {"max_docs": [0]}
          POST   | /jobs/_update_by_query | {"query": null}
          POST   | /_reindex | {"source": {"index": "jobs", "query": null}, "dest": {"index": "copy"}}
          POST   | /_tasks/_cancel?actions= |
          POST   | /_tasks/_cancel?nodes=%20 |
          POST   | /jobs/_search | {"query": null}
          GET    | /%20/_search |
          """)
  void isRefusedAndChangesNothing(String method, String path, String body) {
    TestCluster cluster = TestCluster.shared();
    cluster.send("PUT", "/jobs", "{\"aliases\": {\"live\": {}}}").orThrow();
    cluster.send("PUT", "/jobs/_doc/1?refresh", "{\"title\": \"nurse\"}").orThrow();

    assertThat(cluster.send(method, path, body == null ? "" : body).status()).isEqualTo(400);
    assertThat(cluster.send("GET", "/live/_doc/1", "").text()).contains("\"_version\":1");
  }
}
