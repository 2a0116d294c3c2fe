package io.evenkeel.vitals;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;

/**
 * One entry of the slow log.
 *
 * @param epochMillis when it ended, by its router's clock
 * @param costly whether its plan is of a kind that can take long. A slow search that is not was
 *     probably held up by something else
 * @param outcome {@code ok}, {@code partial}, or the type of its error
 * @param lastServer the server whose answer came last, or empty if that is not known
 * @param search its parameters and body, cut short
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record SlowSearch(
    long epochMillis,
    String router,
    long tookMillis,
    boolean costly,
    String outcome,
    String lastServer,
    String search) {}
