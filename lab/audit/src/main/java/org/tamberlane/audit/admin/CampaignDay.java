package org.tamberlane.audit.admin;

/** The unit that a daily budget applies to. */
public record CampaignDay(String campaign, String day) {
    @Override
    public String toString() {
        return campaign + " on " + day;
    }
}
