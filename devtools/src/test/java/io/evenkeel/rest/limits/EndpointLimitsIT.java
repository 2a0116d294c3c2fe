package io.evenkeel.rest.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.http.SimHttp.Endpoint;
import io.evenkeel.sim.cluster.Endpoints;
import io.evenkeel.tools.client.Request;
import io.evenkeel.tools.client.Response;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class EndpointLimitsIT extends AtTheLimits {
  static final List<Endpoint> ENDPOINTS = Endpoints.all();
  static final Set<String> KINDS = HardRequests.ALL.keySet();

  @BeforeEach
  void createAnIndexToChange() {
    untilServed(Request.put("/spare/_doc/0", "{}"));
  }

  @AfterEach
  void itsRoomIsGivenBack() {
    client.send(Request.delete("/spare"));
    untilServed(search("jobs", HardSearches.ROOMY));
  }

  @ParameterizedTest
  @FieldSource("KINDS")
  void theLargestRequestIsAnsweredOrRefused(String kind) {
    tryAloneAndAtOnce(
        HardRequests.ALL.get(kind).get(),
        response -> {
          // The copies of a change may conflict.
          if (response.status() != 409) {
            assertAnsweredOrRefused(response);
          }
        });
  }

  @Test
  void theNextPageOfTheLargestScrollIsAnsweredOrRefused() {
    String query = "{'bool':{'must_not':" + HardSearches.QUERIES.get("terms") + "}}";
    Response first =
        untilServed(
            Request.post(
                "/jobs/_search?scroll=1m&size=600&_source=pay", json("{'query':" + query + "}")));

    tryAloneAndAtOnce(
        Request.post("/_search/scroll", Map.of("scroll_id", first.json().get("_scroll_id"))));
  }

  @Test
  void longListsOfNamesFailNoEndpoint() {
    ENDPOINTS.forEach(each -> tryNonsense(each, HardRequests.withLongNames(each)));
  }

  @Test
  void bodiesOfManySmallObjectsFailNoEndpoint() {
    ENDPOINTS.stream()
        .filter(each -> each.maxBodyBytes() > 0)
        .forEach(each -> tryNonsense(each, HardRequests.withDenseBody(each)));
  }

  private static void tryNonsense(Endpoint endpoint, Request request) {
    tryAloneAndAtOnce(
        request,
        response -> assertThat(response.status()).as("%s: %s", endpoint, response).isLessThan(500));
  }
}
