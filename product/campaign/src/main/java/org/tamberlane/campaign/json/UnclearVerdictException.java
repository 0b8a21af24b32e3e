package org.tamberlane.campaign.json;

/** A write gives an ad a status that may be an exchange's verdict on it, or a leftover from the ad that it replaced. */
public final class UnclearVerdictException extends InvalidFieldException {
    UnclearVerdictException(String creative, String exchange, String doubt) {
        super(
                "creatives",
                "give '%s' a status at %s that %s. To record a verdict, send the stored reset_by or the campaign's version with it, and otherwise say pending"
                        .formatted(creative, exchange, doubt));
    }
}
